# A stopped `submit` could not resume once its lender was deleted

Found by a model testing the commands from outside. Its script was `submit_cannot_resume_after_lender_deleted`.

**How it showed.** `submit --flats-from L` was stopped after the flats were copied, and L was deleted. No command could finish the scan.

**Cause.** Every run read the lender again, for the settings, for the check of the frames, and to compare the saved ones.

**Fix.** `reuse_for` lets the scan stand in for a deleted lender. Its notes name the lender and are part of its declaration, so other flags are still refused.
The same step refuses a lender that lacks some of its flats or darks. Before, that took the name, and left a scan that could not be finished. The check of the frames now takes up to five lent frames of each kind, since the first alone may be a bad one.

It was also suspected that unsuitable flats pass unchecked. With a lender of half the exposure, of other stripes, or with a first flat without beam, `submit` gave the bytes and warnings of `reconstruct --flats`. The half exposure changed the slices by 0.2%, and the other two were reported.

**Cost.** One more request for each lender and each lent frame, and up to eight more frames are fetched and held. If the lender goes before its frames are all copied, the file needs a new name, and the refusal says so.

**Tests.** `test_a_scan_outlives_its_lender_once_it_has_the_lent_frames` and `test_a_lender_that_lacks_a_flat_is_refused_before_the_name_is_taken`, in `tests/detector/test_one_name.py`.
