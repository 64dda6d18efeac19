# Stores kept the settings of deleted scans

Found by a model testing the limits from outside (`brink/stores_keep_settings_of_deleted_scans`).

**How it showed.** Each store grew by 17 MB for each scan with 100,000 shifts, also once that was deleted.

**Cause.** A store remembered the last 256 scans' settings, whatever their size. It forgets a scan early only if a frame comes after the end.

**Fix.** The memory is bounded by size too, and the scan that sent longest ago goes first. One that has sent in the last 10 s is never forgotten for its size.
A bound on size alone was rejected: with five long scans at once, each frame would read its settings again.

**Test.** `tests/store/test_remembered.py`.
