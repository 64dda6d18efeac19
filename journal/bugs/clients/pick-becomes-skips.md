# A pick became skips, and skips kept a slice's width

Found by three models testing the clients, the coordinator and the web page from outside. Scripts: `clients/exported_frames_forget_the_pick` and
`control/skipped_half_turn_other_slices`. The page's faults had no script.

**How it showed.** Exported frames of a picked scan gave slices of another size, and ignored a later `--turn`. Skipping half of an off-centre turn gave slices
of 176 pixels, and picking the other half 128. The re-run form skipped other projections than it showed, rounded the centre and dropped its doubt.

**Cause.** `ScanSettings.without` rewrote picks as skips. All skips counted towards a full turn, since blanks are skipped while a scan runs and must not change its width.
The form showed an incomplete re-run's own numbers but was read in the original's, and it always sent the centre.

**Fix.** `without` renumbers a pick, and keeps a turn. The new setting `blank_projections` says which skips were added for blanks, and only those count towards the width.
The form and the recipe's card show the original's numbers and the real settings, and the form sends the centre only if it was touched.

**Options.** Pinning `slice_width` when blanks come needs the centre, which may be found later. A pin would also be inherited by a re-run that undoes the skips.

**Cost.** Headers have a new field, so that scans of earlier releases keep their width. A client of 0.7.0 cannot read the recipe of a scan with skipped blank projections.

**Tests.** `tests/coordinator/test_derived_settings.py`, `test_exported_frames_keep_a_pick_as_a_pick` in `tests/export/test_frames.py`,
and the three last tests of `tests/web/test_redoing.py`. An older test there expected the untouched centre to be sent, and now expects it not to be.
