# A large etcd ledger could not be backed up

**Found by** a model reading the code.

**Cause.** A backup reads one revision, which etcd keeps for 15 s. Any reading that took longer failed, every time.

**Fix.** It goes on at a later revision. etcd is asked of each page that was read whether any key was written since, and how many it has. Only pages that have changed are read again.

**Test.** `tests/ledger/test_snapshot.py` compacts a real etcd during the reading, and changes, adds and deletes keys behind it. No ledger of that size was tried.
