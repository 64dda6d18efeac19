# Another scan's projections were taken as flats

Found by a model testing the file readers from outside. Its script was `projections_of_other_scan_taken_as_flats`.

**How it showed.** `--flats OTHER.h5` named a scan with no flats and no `theta`, as tomoscan leaves one that ends early. Its projections became the flats. The slices were off by 86%, with exit 0.

**Cause.** A file without angles was taken to have a still stage. So was one whose angles were NaN, or spanned less than one radian. The refusal also advised naming a dataset of that file, which gave the same wrong slices.

**Fix.** `sources/files/stillness.py` asks the angles in their unit, else the rotation settings, and then the frames: a turning sample changes far more over the series than from one frame to the next. The refusal says that the frames seem to be projections, and on what condition they may be named all the same. Refusing every file without angles was rejected, since a plain folder of flats has none.

The first check of the frames compared only the largest changes. Of 1,000 random simulated series of each kind, with 10 to 30,000 counts in the beam, it refused 642 of projections, no flats and 14 of darks with stray counts. Comparing the spread of all blocks, and leaving out rows that are mostly zeros, refuses 822, none and none.

A faint, noisy or round sample does not change. So without angles, frames that are half as many as the scan's projections are refused as flats too.

The check also refused a TIFF stack of flats in a drifting beam, which 0.7.0 took. The frames are no longer asked if the file's name adds nothing to the scan's but the kind, as `flats.tif` does.
Any word for flats in the name was not enough: `white_elm.tif` would have passed.

**Cost.** Sixteen more frames are read. Flats in a file with another name must be named by a pattern or as a dataset, if they are that many or their pattern drifts steadily by over 5%.

**Still open.** A shorter run of such a sample's projections, in a file with neither angles nor settings, passes for flats. Its frames are those of a beam with another profile, or of flats through a tube,
so nothing in the file can tell. A lower limit for the change refused drifting flats. See `tests/known_issues/test_files.py`.

**Tests.** `test_a_tiff_stack_of_projections_is_refused_too`, the first four and the last two in `tests/sources/test_other_scans.py`.
