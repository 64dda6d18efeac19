# Running on conda-forge's Python and on 3.14

## The problem

conda-forge builds Python against an old C library, so `os.memfd_create` is left out, although the machine's own library has it.
TLS nodes, etcd and `simulate` crashed. A comparison of `os`, `fcntl`, `socket`, `signal`, `mmap`, `resource` and `select` with
another build showed nothing else missing that the package uses.

From 3.14 on, `Path.exists`, `is_file` and `is_dir` answer False after any error. A ledger's file that could not be read would pass for one that was never written.

| Option | Why not |
|---|---|
| A temporary file in `/dev/shm` | Containers give it 64 MB by default, and `simulate` holds gigabytes |
| `os.memfd_create` if it is there, or else the C library | Two paths, of which the tests would run one |
| **Always the C library, through ctypes** | Chosen. It needs glibc 2.27 |
| Patch `Path` when the package is imported | It would change other libraries in a user's program |
| **Three functions in `model/paths.py`** | Chosen. They raise unless nothing is there, and commands print the path and the cause |

## A wrong guess

ruff was expected to ban the methods. It resolves only imported names, and cannot see `path.exists()`, so `make lint` also searches for those calls.

The comparison of names left out `mmap`, which lacks `MADV_FREE` there, so workers died after 30 idle seconds. Advice is now given by
number, and the kernel may refuse it.

## What was run

On conda-forge's 3.12.15 and 3.14.8: `slicefarm demo`, and a TLS cluster with three coordinators, of which one was killed
during `simulate`. The export had the same bytes as `reconstruct`.
