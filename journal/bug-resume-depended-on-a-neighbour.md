# A stopped `submit` could not be resumed once another scan left or joined its folder

A regression from [an earlier fix](bug-other-scans-flats.md). A model testing that from outside found it, with the script `resume_fails_once_a_neighbour_moves`.

**Cause.** The note about shared flats names a file of another scan, and was part of the settings. So the second run was refused for "other settings".

**Fix.** `submit` prints that note, and leaves it out of the settings. An earlier attempt left it out only for scans that were opened without it, and is deleted.

**Cost.** The scan's status does not show the note.

**Test.** `test_a_scan_resumes_once_its_neighbours_have_changed` in `tests/detector/test_one_name.py`.
