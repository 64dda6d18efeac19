# Borrowed flats included those that the lender skips

Found by two models testing the clients and the engine from outside. Scripts: `clients/reuse_takes_skipped_flats`, `science/flats_from_brings_back_skipped_frames`
and `clients/frames_of_rerun_with_lent_flats_refused`.

**How it showed.** `submit --flats-from` averaged in a flat that its lender skipped, while `rerun --flats-from` did not. The frames of such a re-run could not be exported
if the original had more closing flats than the lender had flats.

**Cause.** Three places each had their own list of the settings that go with a scan's flats.

**Fix.** `ScanSettings.lending` is the one list, for `Reuse`, re-runs and exports. The check of the angles takes a flat that the lender uses.

**Cost.** A scan that borrows from one with skipped flats gives other slices than in 0.7.0. The skipped frames are still copied.

**Tests.** The two last tests of `tests/export/test_frames.py`.
