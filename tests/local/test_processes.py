import os
import signal

import psutil
import pytest

from slicefarm.local.processes import Program, supervising
from slicefarm.model.errors import Problem
from tests.waiting import eventually

pytestmark = pytest.mark.slow  # A thread starts the processes, so `--quick` could not stop the test.


def shell(folder, script):
    return Program("node", ["sh", "-c", script], folder / "node.log")


def first_line(program):
    return eventually(lambda: program.log_file.exists() and program.log_file.read_text().strip())


def is_gone(pid):
    try:
        return psutil.Process(pid).status() == psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return True


def test_a_paused_process_is_woken_to_stop_in_good_order(tmp_path):
    program = shell(tmp_path, "trap 'exit 7' TERM; echo ready; while :; do sleep 0.05; done")
    with supervising([program]) as processes:
        eventually(processes.all_running)
        first_line(program)
        os.killpg(program.pid, signal.SIGSTOP)
    assert program.process.returncode == 7


def test_a_second_ctrl_c_does_not_cut_short_the_wait_for_the_processes(tmp_path):
    program = shell(tmp_path, "trap 'kill -INT $PPID; sleep 0.3; exit 7' TERM; echo ready; while :; do sleep 0.1; done")
    handler = signal.signal(signal.SIGINT, signal.default_int_handler)
    try:
        with pytest.raises(KeyboardInterrupt), supervising([program]):
            first_line(program)
    finally:
        signal.signal(signal.SIGINT, handler)
    assert program.process.returncode == 7


def test_a_process_that_ignores_sigterm_is_killed_with_its_children(tmp_path):
    program = shell(tmp_path, "trap '' TERM; sleep 60 & echo $!; wait")
    with supervising([program], grace_s=0.1):
        child = int(first_line(program))
    assert program.process.returncode == -signal.SIGKILL
    eventually(lambda: is_gone(child))


def test_an_exit_is_reported_with_the_end_of_the_log_and_leaves_no_child(tmp_path):
    program = shell(tmp_path, "sleep 60 & echo $!; echo out of luck >&2; exit 3")
    with supervising([program]) as processes:
        eventually(lambda: program.process and not program.running)
        with pytest.raises(Problem, match=r"(?s)node exited with status 3.*out of luck"):
            processes.all_running()
        eventually(lambda: is_gone(int(first_line(program).split()[0])))


def test_the_id_of_a_process_that_has_ended_is_never_signalled(tmp_path, monkeypatch):
    program, signalled = shell(tmp_path, "true"), []
    with supervising([program]):
        eventually(lambda: program.process and not program.running)
        monkeypatch.setattr(os, "killpg", lambda pid, number: signalled.append(pid))
    assert signalled == []


def test_a_program_that_cannot_start_stops_those_before_it(tmp_path):
    first = shell(tmp_path, "sleep 60")
    missing = Program("missing", [str(tmp_path / "missing")], tmp_path / "missing.log")
    with pytest.raises(FileNotFoundError), supervising([first, missing]) as processes:
        eventually(processes.all_running)
    assert first.process.returncode is not None


def test_a_long_log_moves_to_a_second_file_and_the_process_goes_on_in_the_first(tmp_path, monkeypatch):
    monkeypatch.setattr("slicefarm.local.processes.LOG_BYTES", 1000)
    program = shell(
        tmp_path, f"seq 1000; until [ ! -s {tmp_path}/node.log ]; do sleep 0.02; done; echo later; sleep 60"
    )
    with supervising([program]):
        eventually(lambda: program.log_file.exists() and program.log_file.read_text() == "later\n")
    older = tmp_path / "node.log.1"
    assert (older.read_text().split(), older.stat().st_mode & 0o777) == ([str(n) for n in range(1, 1001)], 0o600)


def test_a_witness_outlives_its_worker(tmp_path):
    program = shell(tmp_path, f"(while [ ! -e {tmp_path}/go ]; do sleep 0.05; done; echo said) & exit 3")
    program.has_witness = True
    with supervising([program]):
        try:
            eventually(lambda: program.process and not program.running)
        finally:
            (tmp_path / "go").touch()
        assert first_line(program) == "said"
