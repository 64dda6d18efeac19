# Flips in older NXtomo files were undone about the wrong axes

Found by a model testing the file readers from outside. Script: `science/nxtomo_flips_about_wrong_axes`.

**How it showed.** Files that ESRF's `nxtomo` wrote before its version 3 came out upside down or mirrored.

**Cause.** The reader always took McStas's axes, with y up. Those versions have z up, and do not say so.

**Fix.** The entry's `NeXus_Coordinate_System` decides. Without it, a `gravity` along z marks the older library, which always writes one (read in 1.3.1 and 2.0.2).
Version 3.1.2 writes the same gravity, but also the attribute, and only it flips about `rx`. So a file with that gravity, `rx` and no attribute is refused if it has a flip.

**Cost.** Those files give other slices than in 0.7.0. A file whose axes cannot be told is refused, and needs `--as-stored`.

**Tests.** `test_flips_are_undone_in_the_files_own_axes` and `test_a_flip_in_unknown_axes_is_refused`, in `tests/sources/test_places.py`.
