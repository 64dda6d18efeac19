# A first start erased other people's folders

**Found by** a model testing the operator's tools from outside (`node_erases_users_folders`).

**How it showed.** A store's `data_dir` held a beamline's `incoming/`, and a ledger member's held the facility's `etcd/`. Both were gone after the start.

**Cause.** Each node removed a whole folder by its name: the drafts of format 1, and etcd's files.

**Fix.** A member refuses a folder that it has never used if `etcd/` there holds anything, and later clears only `votes` and `member/`.
Its reserve gives up only its own pieces. A store leaves `incoming/` alone. It costs nothing.

**Tests.** `test_a_member_erases_no_files_of_others` in `tests/ledger/test_etcd_misfits.py`, and `tests/store/test_disk.py`.
