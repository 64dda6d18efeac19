# A stack's offset went unchecked beside unlit rows

Found by a model that tested the fixes of stacks from outside.

If the middle of an overlap had too few lit slices, `_step` returned the given offset without looking, so a wrong one passed with exit status 0.

It now moves along the overlap until lit slices face each other. If none do, and the search finds no evidence of another offset, the export is refused and names `--as-given`.
Air without noise gives slices of zeros too, so such made-up scans now need that flag. `test_unlit_rows_let_no_wrong_offset_pass` and `test_an_overlap_is_compared_beside_a_gap_in_its_middle` show it.
