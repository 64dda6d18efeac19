"""A step is known by its code, and its processes keep to their turns and their memory."""

import logging
import os
import sys
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import psutil
import pytest

from slicefarm.engine.steps import hosts as hosting
from slicefarm.engine.steps import process
from slicefarm.engine.steps.hosts import LEAST_PROCESS_BYTES, Hosts
from slicefarm.engine.steps.trial import tried
from slicefarm.engine.steps.turns import Turns
from slicefarm.model.errors import Problem
from slicefarm.model.steps import REPLACED, Sizes, Step, engine_with
from tests.waiting import eventually

SIZES, DATA = Sizes(8, 8, 8), np.full((1, 8, 8), -1, np.float32)
PICKY = """
import outer
def level(data, by=1):
    if data.max() > 0:
        raise ValueError("This is the sample.")
    import late
    from air import inner
    return data * by * late.X * inner.X * outer.X * 1
"""
FILES = {"air/inner.py": "X = 1", "air/table.txt": "1", "late.py": "X = 1", "outer.py": "from far import X"}
FILES |= {"far/__init__.py": "X = 1"}


@pytest.fixture
def install(tmp_path, monkeypatch):
    """Writes the step `level`, with any more files."""

    def write(source, files=FILES):
        about = {"air-1.dist-info/METADATA": "Name: air\nVersion: 1\n"}
        about["air-1.dist-info/entry_points.txt"] = "[slicefarm.steps]\nlevel = air:level\n"
        about["air/__init__.py"] = f"{source}\nlevel.version, level.stage = '1', 'slice'\n"
        for name, text in (about | files).items():
            (tmp_path / name).parent.mkdir(exist_ok=True)
            (tmp_path / name).write_text(text)

    monkeypatch.setattr(sys, "path", [*sys.path, str(tmp_path)])
    monkeypatch.setenv("PYTHONDONTWRITEBYTECODE", "1")
    return write


@pytest.fixture
def new_hosts():
    made = []
    yield lambda *limits: made.append(Hosts(*limits)) or made[-1]
    for hosts in made:
        hosts.close()


def level(hosts, **values):
    return tried((Step("level", values),), SIZES, hosts)[0]


@pytest.mark.parametrize("name", ["air/__init__.py", *FILES])
def test_any_change_to_its_files_makes_another_engine_although_the_sample_shows_none(
    install, new_hosts, tmp_path, name
):
    install(PICKY)
    old = level(hosts := new_hosts())
    assert not old.found.digest and engine_with("e", [old]) == engine_with("e", [level(hosts)])
    (file := tmp_path / name).write_text(file.read_text() + "\nX = 2")
    assert engine_with("e", [old]) != engine_with("e", [level(hosts)])
    with pytest.raises(Problem, match="other code of the same version") as raised:
        hosts.call(old, DATA)
    assert raised.value.code == REPLACED


def test_a_module_that_is_replaced_before_its_late_import_gives_no_result(install, new_hosts):
    install(PICKY.replace('raise ValueError("This is the sample.")', "return data"))
    old = level(hosts := new_hosts())
    install("def level(data): pass", {"late.py": "X = 2"})
    with pytest.raises(Problem, match="replaced") as raised:
        hosts.call(old, DATA)
    assert raised.value.code == REPLACED


READING = {
    "table": "return data * float((pathlib.Path(__file__).parent / 'table.txt').read_text())",
    "source": "return data * runpy.run_path(pathlib.Path(__file__).parent / 'inner.py')['X']",
    "child": "return data * float(subprocess.check_output(['tail', '-c1', __path__[0] + '/inner.py']))",
}


@pytest.mark.parametrize("how", READING)
def test_a_kept_process_that_reads_an_upgraded_file_gives_no_result(install, new_hosts, how):
    install(source := f"import pathlib, runpy, subprocess\ndef level(data): {READING[how]}")
    old = level(hosts := new_hosts())
    install(source)
    assert hosts.call(old, DATA).max() == -1
    install(source, {"air/table.txt": "2"} if how == "table" else {"air/inner.py": "X = 2"})
    with pytest.raises(Problem, match="replaced"):
        hosts.call(old, DATA)


@pytest.mark.parametrize("indent", ["", " "])
def test_a_step_may_add_its_helper_s_folder_to_the_path(install, new_hosts, tmp_path, indent):
    lines = [f"{indent}import sys; sys.path.append({str(tmp_path / 'lib')!r}); import helper", "def level(data):"]
    install("\n".join([*(reversed(lines) if indent else lines), " return data * helper.X"]), {"lib/helper.py": "X = 2"})
    old = level(hosts := new_hosts())
    assert hosts.call(old, DATA).max() == -2
    (tmp_path / "lib/helper.py").write_text("X = 30")
    assert engine_with("e", [old]) != engine_with("e", [level(hosts)])


def test_calls_share_the_processes_that_still_have_the_code_of_an_upgraded_step(install, new_hosts):
    install("import time\ndef level(data): time.sleep(0.2); return data * 2")
    old = level(hosts := new_hosts())
    install("def level(data): return data * 3")
    with ThreadPoolExecutor(4) as pool:
        assert {result.max() for result in pool.map(hosts.call, [old] * 8, [DATA] * 8)} == {-2}
    assert hosts.call(level(hosts), DATA).max() == -3


def test_steps_with_other_values_share_processes_within_the_memory(install, new_hosts):
    install("def level(data, by): return data * by")
    hosts = new_hosts(2.9 * LEAST_PROCESS_BYTES)
    steps = [level(hosts, by=by) for by in range(4)]
    assert [hosts.call(step, DATA).max() for step in steps] == [0, -1, -2, -3]
    assert len(hosts.sizes_bytes()) == 2
    hosts.keep_only()
    assert not hosts.sizes_bytes()


def test_a_scan_s_steps_do_not_end_each_other_s_processes_when_memory_is_short(install, new_hosts):
    points = {"air-1.dist-info/entry_points.txt": "[slicefarm.steps]\nlevel = air:level\nagain = air:level"}
    install("import os\ndef level(data): return data * 0 + os.getpid() * (data.max() < 0)", points)
    steps = tried((Step("level"), Step("again")), SIZES, hosts := new_hosts(LEAST_PROCESS_BYTES, 1))
    assert len(hosts.sizes_bytes()) == 1
    assert len({hosts.call(step, DATA).max() for step in steps * 3}) == 2


def test_a_process_that_remembers_its_first_values_serves_no_others(install, new_hosts):
    install("first = []\ndef level(data, by): first.append(by); return data * first[0]")
    two, three = level(hosts := new_hosts(), by=2), level(new_hosts(), by=3)
    assert [hosts.call(step, DATA).max() for step in (three, two)] == [-3, -2]


def test_a_step_that_is_not_installed_starts_no_process(new_hosts, monkeypatch):
    monkeypatch.setattr(hosting, "Host", None)
    with pytest.raises(Problem, match="'level' is not installed"):
        level(new_hosts())


def test_a_process_outlasts_a_stop_from_its_very_start(install):
    install("def level(data): return data")
    before, host = psutil.Process().children(), process.Host("level")
    try:
        (child,) = set(psutil.Process().children()).difference(before)
        child.terminate()
        host.load(step := Step("level"))
        child.terminate()
        assert host.call(step, DATA, 60).max() == -1
    finally:
        host.close()


@pytest.mark.parametrize("method", ["fork", "spawn"])
def test_a_step_may_use_a_pool(install, new_hosts, method):
    pool = f"with multiprocessing.get_context({method!r}).Pool(2) as pool"
    install(f"import multiprocessing\ndef level(data):\n {pool}:\n  pool.map_async(__import__('time').sleep, [99])\n  return pool.apply(abs, [data])")  # fmt: skip # noqa: E501
    step = level(hosts := new_hosts())
    assert not step.found.fault and hosts.call(step, DATA).min() == 1


def test_what_a_step_starts_ends_with_it(install, new_hosts):
    install(
        "import subprocess\nchild = subprocess.Popen(['sleep', '999'])\ndef level(data): return data * 0 + child.pid"
    )
    child = psutil.Process(int((hosts := new_hosts()).call(level(new_hosts()), DATA).max()))
    hosts.close()
    eventually(lambda: not child.is_running() or child.status() == psutil.STATUS_ZOMBIE)


def test_what_a_step_prints_is_logged_as_text(install, new_hosts, caplog, capfd):
    install("import warnings\ndef level(data): warnings.warn('\\x1b[2J'); print('out'); return data")
    with caplog.at_level(logging.WARNING):
        level(new_hosts())
        eventually(lambda: r"UserWarning: \x1b[2J" in caplog.text and "says: 'out'" in caplog.text)
    assert capfd.readouterr() == ("", "")


def test_a_step_finds_what_its_installation_has_added_to_the_path(install, new_hosts, tmp_path, monkeypatch):
    """As a new .pth file does. The worker's own path still has the folder of the last installation."""
    install("import added\ndef level(data): return data", {"src/added.py": "", "old/added.py": "raise ImportError"})
    sys.path.append(str(tmp_path / "old"))
    monkeypatch.setenv("PYTHONPATH", str(tmp_path / "src"))
    assert level(new_hosts()).found.digest


def test_a_later_call_is_paused_for_earlier_work_and_ends_with_its_owner(install, new_hosts, tmp_path):
    noted = f"open({str(tmp_path / 'pid')!r}, 'w').write(str(os.getpid()))"
    install(f"import os, time\ndef level(data):\n if data.max() < 0:\n  {noted}; time.sleep(999)\n return data")
    step = level(hosts := new_hosts())
    hosts.turns.line_up({"later": 1}, 1)
    with ThreadPoolExecutor(1) as pool:
        call = pool.submit(hosts.of("later").call, step, DATA)
        child = psutil.Process(int(eventually(lambda: (tmp_path / "pid").exists() and (tmp_path / "pid").read_text())))
        for left in (0, 1, 0):
            hosts.turns.line_up({"later": left}, 1)
            eventually(lambda: (child.status() == psutil.STATUS_STOPPED) != left)  # noqa: B023
        hosts.turns.line_up({}, 1)
        assert call.exception().status == 503
    assert not child.is_running()


def test_calls_run_in_their_owners_order_but_do_not_wait_for_an_overdue_one():
    (turns := Turns()).line_up({"first": 1, "second": 1}, 1)
    with turns.taking("second", 1) as second:
        with turns.taking("first", 1) as first:
            assert (first.is_on, second.is_on) == (True, False)
            turns.waited(first, 1.25)
            assert (first.is_on, second.is_on) == (True, True)
            turns.waited(first, 0)
            assert not second.is_on
        assert second.is_on


def test_overdue_calls_take_only_the_cores_that_an_earlier_one_leaves():
    (turns := Turns()).line_up({"first": 2, "second": 2}, 2)
    with turns.taking("second", 1) as one, turns.taking("second", 1) as other:
        for turn in (one, other):
            turns.waited(turn, 2)
        with turns.taking("first", 1) as first:
            assert (first.is_on, one.is_on, other.is_on) == (True, True, False)


def test_when_memory_is_short_a_later_call_waits_or_gives_way_and_is_made_again(install, new_hosts, tmp_path):
    mark = tmp_path / "mark"
    hangs_once = f"if data.max() < 0 and not os.path.exists({str(mark)!r}): os.mkdir({str(mark)!r}); time.sleep(999)"
    install(f"import os, time\ndef level(data):\n {hangs_once}\n return data")
    step = level(hosts := new_hosts())
    hosts.turns.line_up({"first": 4, "second": 4, "third": 4}, 4, most_begun=1)
    with ThreadPoolExecutor(1) as pool:
        second = pool.submit(hosts.of("second").call, step, DATA)
        eventually(mark.exists)
        with hosts.of("third").turn(1) as third:
            assert not third.is_on
        assert hosts.of("first").call(step, DATA).max() == second.result().max() == -1


def test_a_file_that_keeps_its_size_and_its_time_is_not_taken_for_its_bytecode(
    install, new_hosts, tmp_path, monkeypatch
):
    monkeypatch.delenv("PYTHONDONTWRITEBYTECODE")
    for factor in (2, 3):
        install(f"def level(data): return data * {factor}")
        os.utime(tmp_path / "air/__init__.py", (1, 1))
        assert (hosts := new_hosts()).call(level(hosts), DATA).max() == -factor
