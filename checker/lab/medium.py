"""A disk image with bad sectors, served through FUSE: `python medium.py IMAGE MOUNT_POINT BLOCK...`.

A read of a bad block fails with ENODATA, which is what Linux makes of a drive's "critical medium error".
Writing the block heals it, as a drive remaps it.
"""

import errno
import os
import struct
import subprocess
import sys

BLOCK_BYTES = 4096
_LARGEST_WRITE_BYTES = 1 << 20
_GETATTR, _OPEN, _READ, _WRITE, _INIT = 3, 14, 15, 16, 26
_UNANSWERED = (2, 36, 42)
"""FORGET, INTERRUPT and BATCH_FORGET."""
_NOTHING_TO_DO = (18, 20, 25, 38)
"""RELEASE, FSYNC, FLUSH and DESTROY."""
_BIG_WRITES, _MAX_PAGES, _DIRECT_IO = 1 << 5, 1 << 22, 1


def serve(image: str, mount_point: str, bad: set[int]) -> None:
    device, file = os.open("/dev/fuse", os.O_RDWR), os.open(image, os.O_RDWR)
    options = f"fd={device},rootmode=100000,user_id=0,group_id=0"
    subprocess.run(["mount", "-i", "-t", "fuse", "-o", options, "medium", mount_point], pass_fds=[device], check=True)
    print("mounted", flush=True)
    while True:
        try:
            request = os.read(device, _LARGEST_WRITE_BYTES + 2 * BLOCK_BYTES)
        except OSError:  # It was unmounted.
            return
        _, operation, unique = struct.unpack_from("<IIQ", request)
        if operation not in _UNANSWERED:
            error, answer = _answer(operation, request[40:], file, bad)
            os.write(device, struct.pack("<IiQ", 16 + len(answer), -error, unique) + answer)


def _answer(operation: int, body: bytes, file: int, bad: set[int]) -> tuple[int, bytes]:
    """An errno or 0, and a structure of linux/fuse.h."""
    if operation == _INIT:
        flags, most = _BIG_WRITES | _MAX_PAGES, _LARGEST_WRITE_BYTES
        return 0, struct.pack("<IIIIHHIIH34x", 7, 31, most, flags, 16, 12, most, 1, most // BLOCK_BYTES)
    if operation == _GETATTR:
        size = os.fstat(file).st_size
        return 0, struct.pack("<Q8x3Q36x2I12xI4x", 1000, 1, size, size // 512, 0o100600, 1, BLOCK_BYTES)
    if operation == _OPEN:
        return 0, struct.pack("<QI4x", 1, _DIRECT_IO)
    if operation in (_READ, _WRITE):
        _, offset, count = struct.unpack_from("<QQI", body)
        blocks = range(offset // BLOCK_BYTES, -(-(offset + count) // BLOCK_BYTES))
        if operation == _READ:
            return (0, os.pread(file, count, offset)) if bad.isdisjoint(blocks) else (errno.ENODATA, b"")
        bad.difference_update(blocks)
        return 0, struct.pack("<I4x", os.pwrite(file, body[40 : 40 + count], offset))
    return 0 if operation in _NOTHING_TO_DO else errno.ENOSYS, b""


if __name__ == "__main__":
    serve(sys.argv[1], sys.argv[2], set(map(int, sys.argv[3:])))
