# Two stores ran on one folder

**Found by** a model testing the operator's tools from outside (`operator/two_stores_one_folder`).

**How it showed.** One store's `data_dir` was a link to another's, or two were swapped during a rolling restart. `check`,
`ready` and `health` were content, and up to 32 of 375 acknowledged frames were lost with no fault.

**Cause.** The configuration compared paths as text, and no node locked its folder. Both stores appended to one pack, each
at its own idea of the end, and each was counted as a copy.

**Fix.** `claim_folder` holds two `flock`s for as long as a store, coordinator or ledger node runs. The one on the folder
needs no write, so it works on a full or read-only disk. The one on `node.lock` also reaches other hosts on a network file
system, which was not tried. `check` compares resolved paths. The first version held that file open for writing, which kept a
disk from being remounted read-only. It now does so only where the lock needs it.

**Cost.** One empty file in each `data_dir`. A folder that cannot be locked at all is logged and used, because a node must
start on a failing disk to report it.

**Test.** `tests/ledger/test_formats.py::test_a_folder_is_one_node_s_by_any_path_until_that_node_ends`.
