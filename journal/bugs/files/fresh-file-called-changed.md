# A fresh file was said to have changed

Found by the checker's run amid sectors. It came with the guard on changing files, and is in no release.

**How it showed.** `reconstruct` refused a wide scan that had just been written: "It now has center_guess UNSET in place of 255.5".

**Cause.** A young file is read again at the end. Its settings were compared with the source's, to which the centre search had added.

**Fix.** The guard keeps the settings as the files gave them.

**Tests.** `tests/sources/test_guarded_settings.py`, and that run.
