# A guessed centre stopped small previews

**Found by** a model that tested wide scans from outside (`center_guess_stops_small_previews`).

**How it showed.** A scan with a `center_guess` had no overview and no small preview while its rows were sketched.

**Cause.** A small sketch joins columns. It scaled the centre but not the guess, which then lay outside the detector.

**Fix.** A sketch drops the guess, since it always has a centre. That costs nothing.

**Test.** `test_a_scan_with_a_guessed_centre_has_small_previews_before_its_flats` in `tests/system/test_sectors.py`.
