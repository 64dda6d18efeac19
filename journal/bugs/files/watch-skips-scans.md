# `watch` passed over scans without a word

Found by a model testing the unattended commands from outside. Its scripts: `watch_skips_scans_by_their_names`, `watch_skips_unreadable_folders`.

**How it showed.** `tomo_data_000012.h5`, a scan named like an export, and a folder that could not be read were neither sent nor mentioned. `--once` exited with 0.

**Cause.** Dectris data files and exports were told by their names alone. Errors of listing were hidden, also by `glob`.

**Fix.** A data file needs its master beside it, and a supposed export is looked into, in the attempt's own process. A folder that cannot be listed is a failure, at any depth of `--match`. All else that could be a scan is named with its reason, and so is one that vanishes before it is sent.

**Cost.** One short attempt for each export that lies among the scans.

**Tests.** `tests/detector/test_watcher.py` and `test_whatever_could_be_a_scan_is_sent_or_named`.
