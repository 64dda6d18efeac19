# A short retake of Dectris flats was mixed with the old ones

Found by a model that tested the bridges from outside. With `--flats 20`, a series of 20 and a retake of 10 gave a scan with all 30, and exit status 0.

**Cause.** An earlier series stayed while any room was left, even if it did not fit.

**Fix.** It stays only if it fits whole. Otherwise it is set aside, and the log says so.

**Cost.** Two series of 15 that were meant together now give 15 flats.

**Test.** `test_earlier_flats_stay_only_if_they_fit_beside_the_retake`.
