# Another scan's projections were taken as flats

Found by a model testing the file readers from outside. Its script was `projections_of_other_scan_taken_as_flats`.

**How it showed.** `--flats OTHER.h5` named a scan with no flats and no `theta`, as tomoscan leaves one that ends early. Its projections became the flats. The slices were off by 86%, with exit 0.

**Cause.** A file without angles was taken to have a still stage. So was one whose angles were NaN, or spanned less than one radian. The refusal also advised naming a dataset of that file, which gave the same wrong slices.

**Fix.** `sources/files/stillness.py` asks the angles in their unit, else the rotation settings, and then the frames: a turning sample changes far more over the series than from one frame to the next. The refusal says that the frames seem to be projections, and on what condition they may be named all the same. Refusing every file without angles was rejected, since a plain folder of flats has none.

**Cost.** Sixteen more frames are read. Unlabelled flats whose pattern drifts steadily by over 5% must be named by a pattern or as a dataset. A faint or round sample in a file with neither angles nor settings still passes for flats, as does a single TIFF stack, which names its frames outright.

**Tests.** The first three in `tests/sources/test_other_scans.py`.
