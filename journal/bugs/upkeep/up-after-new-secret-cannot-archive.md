# After a change of secret, `up` made an archive that the cluster refused

**Found by** a model testing the operator's tools from outside (`up_after_new_secret_cannot_archive`).

**How it showed.** With a new secret and a new `--archive-dir`, archiving was held up for lack of the identity file.

**Cause.** `up` named that file after the present secret, while the ledger keeps the first name.

**Fix.** `up` already asks the ledger before it changes the archive, and now takes the name from it. It costs nothing.

**Test.** The last one in `tests/system/test_up_folder.py`.

**The same mistake again.** After a change of secret, a folder that moved to another file system disowned the archive inside it (`moved_after_new_secret`).
`up` now claims the one identity file that came along, whatever its name. The last test in `tests/local/test_archive.py` shows it.
