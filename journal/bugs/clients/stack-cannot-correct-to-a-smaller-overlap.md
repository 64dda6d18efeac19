# A stack's height could not be corrected to a much smaller overlap

Found by a model that tested the fixes of stacks from outside. 0.9.0 has it too.

Only slices from the middle of the given overlap were compared. If the true one is under half as large, the lower scan does not have them, and sound scans were refused.

The upper scan's last slices are now tried before a refusal. They count only with evidence of a height. `test_a_height_is_corrected_although_that_halves_the_overlap` shows it.
