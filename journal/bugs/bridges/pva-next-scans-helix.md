# A running scan got the next scan's helix

Found by a model testing the senders from outside, with `pva_helix_gets_next_scans_rise`.

`PixelsYPer360Deg` or `ScanType` was set for the next scan while this one took its flats. This one's slices became final with the new rise, and nothing warned.
The variables that put a scan in doubt were picked by their names' beginnings, and the helix's two matched none. Nor did `ProgramPSO`.
The list is now every variable that a plan is made from, so a new one is on it. Such a scan is set aside, also if the edit would have made no difference to it.

`test_an_early_edit_of_any_variable_that_is_read_puts_the_scan_in_doubt` shows it.
