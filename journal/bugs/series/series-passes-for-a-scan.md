# A series passed for a scan

**Found by** models testing from outside. About a third of their scripts involved a series.

**Cause.** `Series` and `Segment` inherited from `Scan`, with the `settings` of volume 0. Older code got a plausible wrong number, and no error.

**Fix.** `Stored` has what the ledger and upkeep need of any kind, and `Queued` what admission needs of a scan or a series. Totals are abstract, so each
kind must give its own. Only a `Scan` has `settings` and rows. Code that wants one volume's sizes asks for `volume_settings` by that name.

mypy then listed 144 errors. Most wanted a size, a rate or a deadline, and had been right by luck. Admission had taken a series for silent
when it lacked just one window's frames, and never when it had no frame at all.

**Cost.** None. No stored format changes.

**Test.** `make lint`.
