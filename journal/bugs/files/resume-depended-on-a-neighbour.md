# A stopped `submit` could not be resumed once another scan left or joined its folder

A regression from [an earlier fix](other-scans-flats.md). A model testing that from outside found it, with the script `resume_fails_once_a_neighbour_moves`.

**Cause.** The note about shared flats names a file of another scan, and was part of the settings. So the second run was refused for "other settings".

**Fix.** A scan that is begun keeps its notes about other files in its folder, whatever is there now. That includes the note on a stray image, which stopped a resume likewise (`stray_image_stops_resume`).

**Failed attempts.** The first covered only scans that were opened without the note. The second left it out of the settings, so no status or export told of the shared flats (`shared_flats_note_not_recorded`).
Ignoring all notes was rejected: a scan could then name another lender than its frames came from.

**Cost.** Such a resume takes two more requests, and the first is listed as a refusal.

**Tests.** `test_a_scan_resumes_once_its_neighbours_have_changed`, and those around it, in `tests/detector/test_one_name.py`.
