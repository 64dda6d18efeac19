# An early edit took a scan's darks away

Found by a model testing the bridges from outside, with `pva_early_edit_drops_darks`.

`DarkFieldMode` was set to `None` between the darks and the first projection. The scan was completed with a dark level of zero.
Every edit was applied to the running scan, but only those of the angles put it in doubt. Those of flats and darks now do too, so the scan is set aside, as the manual says.

`test_an_early_edit_of_the_flats_or_darks_puts_the_scan_in_doubt` shows it.
