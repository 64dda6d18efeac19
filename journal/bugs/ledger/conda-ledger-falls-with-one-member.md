# Under conda-forge's Python, one stopped ledger member stopped the cluster

An outside script, `platforms/conda_python_ledger_falls_with_one_member`, stopped one member of three. The other two then ended their own etcd, and waited for it.

**Cause.** While a member is away, the launcher calls `os.pidfd_open` to hang up on it. conda-forge builds Python against an old C library, and so leaves that function out.
It was the second fault of its kind, after [`os.memfd_create`](../../other-pythons.md). The first was answered by banning one name, which could not catch the next.

**Fix.** The launcher makes the system call itself.

**Tests.** CI now has conda-forge's build of the same Python version, which can use the environment's packages. `tests/system/test_conda.py` asks it for every name of the standard
library that the source uses, and stops a ledger member of a cluster that runs under it. The second test failed without the fix.
