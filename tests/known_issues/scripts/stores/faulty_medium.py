"""A disk with bad sectors: ext4 on a loop device, whose backing file this module serves through FUSE. It needs root.

A read of a bad sector fails in the block layer with the status that the errno stands for: ENODATA is what Linux makes
of a drive's "critical medium error", and EIO is its generic "I/O error". Writing the sector heals it, as a drive remaps
it.
"""

import errno
import fcntl
import json
import os
import struct
import subprocess
import sys
from pathlib import Path

from rig import Disk, sh, until


class FaultyDisk(Disk):
    def __init__(self, image: Path, mount: Path, megabytes: int) -> None:
        self._served, self._faults, self._server = image.with_suffix(".served"), image.with_suffix(".faults"), None
        self._served.touch()
        self._faults.write_text("[]")
        super().__init__(image, mount, megabytes)

    def mount(self, options: str = "rw") -> None:
        argv = [sys.executable, __file__, self.image, self._served, self._faults]
        self._server = subprocess.Popen(argv, stdout=subprocess.PIPE)
        assert self._server.stdout.readline()
        sh("mount", "-o", f"loop,{options}", self._served, self.path)
        self.is_mounted = True
        sh("losetup", "--direct-io=on", sh("findmnt", "-n", "-o", "SOURCE", self.path))  # Or every status becomes EIO.

    def unmount(self) -> None:
        super().unmount()
        if self._server:
            until(lambda: subprocess.run(["umount", self._served], capture_output=True).returncode == 0, 20)
            self._server.kill(), self._server.wait()
            self._server = None

    def spoil(self, file: Path, offset: int, error: int) -> None:
        """Makes the sector unreadable that holds this byte of the file, and has the page cache forget the file."""
        with file.open("rb") as opened:
            os.fsync(opened.fileno())
            block = struct.unpack("i", fcntl.ioctl(opened, 1, struct.pack("i", offset // 4096)))[0]  # FIBMAP
            self.spoil_block(block, error)
            os.posix_fadvise(opened.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)

    def spoil_block(self, block: int, error: int) -> None:
        assert block
        draft = self._faults.with_suffix(".draft")
        draft.write_text(json.dumps([*json.loads(self._faults.read_text()), [block * 4096, error]]))
        draft.replace(self._faults)


def serve(image: str, served: str, faults: str) -> None:
    device, file, healed = os.open("/dev/fuse", os.O_RDWR), os.open(image, os.O_RDWR), set()
    options = f"fd={device},rootmode=100000,user_id=0,group_id=0"
    subprocess.run(["mount", "-i", "-t", "fuse", "-o", options, "sto-medium", served], pass_fds=[device], check=True)
    print("mounted", flush=True)
    size = os.fstat(file).st_size
    attributes = struct.pack(
        "<QII6Q10I", 1000, 0, 0, 1, size, size // 512, 0, 0, 0, 0, 0, 0, 0o100600, 1, 0, 0, 0, 4096, 0
    )
    while True:
        try:
            request = os.read(device, (1 << 20) + 8192)
        except OSError:
            return
        (_, code, unique), body, error, answer = struct.unpack_from("<IIQ", request), request[40:], 0, b""
        if code == 26:  # INIT
            answer = struct.pack("<IIIIHHIIHH8I", 7, 31, 1 << 20, 1 << 22 | 32, 16, 12, 1 << 20, 1, 256, 0, *[0] * 8)
        elif code == 3:  # GETATTR
            answer = attributes
        elif code == 14:  # OPEN, without a cache
            answer = struct.pack("<QII", 1, 1, 0)
        elif code in (15, 16):  # READ, WRITE
            _, offset, count = struct.unpack_from("<QQI", body)
            bad = {
                at: e
                for at, e in json.loads(Path(faults).read_text())
                if offset <= at < offset + count and at not in healed
            }
            if code == 16:
                healed.update(bad)
                answer = struct.pack("<II", os.pwrite(file, body[40 : 40 + count], offset), 0)
            elif not (error := max(bad.values(), default=0)):
                answer = os.pread(file, count, offset)
        elif code in (2, 36, 42):  # These get no answer.
            continue
        elif code not in (18, 20, 25, 38):  # RELEASE, FSYNC, FLUSH, DESTROY
            error = errno.ENOSYS
        os.write(device, struct.pack("<IiQ", 16 + len(answer), -error, unique) + answer)


if __name__ == "__main__":
    serve(*sys.argv[1:])
