# A lost slice of a wide scan of 0.8.0 stayed lost

The manual admitted it, and a model that followed leads from outside reproduced it. Script: `suspected/upgrade_leaves_lost_slices_lost`.

**How it showed.** After the upgrade, a slice with two damaged copies came out with other bytes, and so was not taken.

**Cause.** From 512 columns on, `fourier-8` takes other paths than `fourier-7`.

**Fix.** Every one of those paths asks for the width. With that limit lifted, nine wide recipes all gave the bytes of 0.8.0: with rings, closing flats, a full turn, a half acquisition, binning, a tilt and phase retrieval. So the stand-in of such a scan has `AsIfNarrow` settings. They are a subclass and no field, so no user can ask for them, and a worker of 0.9.0 still reads its orders.

**Cost.** Such a worker still gets other bytes. The slice then waits for the next leader.

**Tests.** `test_the_path_of_narrow_scans_gives_a_wide_one_the_bytes_of_release_0_8`, and the last in `tests/coordinator/test_restoring.py`.
