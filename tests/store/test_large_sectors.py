"""A disk whose sectors are larger than a page takes `O_DIRECT`, and then refuses each such write."""

import os
import random
import subprocess
import sys
from pathlib import Path

from checker.lab.system import call
from slicefarm.blobs.format import pack_blocks
from tests.store.test_disk import held, restarted

BLOBS = {"slices.7.abc": pack_blocks("slices.7.abc", random.Random(7).randbytes(900_000))}
REFUSING = """
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <sys/uio.h>
#include <sys/vfs.h>
#include <unistd.h>

int fstatfs(int file, struct statfs *system) { return system->f_type = 0; } /* So tmpfs is tried too. */

ssize_t pwritev(int file, const struct iovec *runs, int count, off_t offset) {
    if (!(fcntl(file, F_GETFL) & O_DIRECT)) return pwritev2(file, runs, count, offset, 0);
    write(1, "refused", 7);
    return errno = EINVAL, -1;
}
"""


def test_such_a_write_goes_through_the_page_cache(tmp_path):
    call("cc", "-shared", "-fPIC", "-o", library := tmp_path / "refusing.so", "-xc", "-", stdin=REFUSING)
    command, preloading = [sys.executable, "-m", __name__, tmp_path / "disk"], os.environ | {"LD_PRELOAD": str(library)}
    done = subprocess.run(command, env=preloading, capture_output=True, text=True)
    assert (done.returncode, done.stdout) == (0, "refused"), done.stderr
    assert held(restarted(tmp_path / "disk")) == BLOBS


if __name__ == "__main__":
    restarted(Path(sys.argv[1])).write("5c", BLOBS)
