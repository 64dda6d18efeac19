"""Running `slicefarm` as a user does."""

import contextlib
import subprocess

from tests.system.farm import Farm
from tests.waiting import eventually


def slicefarm(*arguments, **options):
    return subprocess.run(["slicefarm", *map(str, arguments)], capture_output=True, text=True, timeout=200, **options)


def succeeds(*arguments):
    result = slicefarm(*arguments)
    assert result.returncode == 0, result.stderr


def refusal(*arguments):
    """The one line with which the command fails."""
    result = slicefarm(*arguments)
    assert result.returncode == 1, result.stderr
    assert "Traceback" not in result.stderr
    return result.stderr.splitlines()[-1]


@contextlib.contextmanager
def starting_up(directory, *flags, **options):
    with subprocess.Popen(["slicefarm", "up", "--dir", directory, "--worker-cores", "1", *flags], **options) as process:
        try:
            yield process
        finally:
            process.terminate()


@contextlib.contextmanager
def up(directory, *flags):
    """Yields the cluster and the process of `up`."""
    with starting_up(directory, *flags) as process:
        eventually(lambda: (directory / "cluster.json").exists() or process.poll() is not None, patience_s=120)
        with contextlib.closing(Farm(directory / "cluster.json")) as farm:
            yield farm, process
