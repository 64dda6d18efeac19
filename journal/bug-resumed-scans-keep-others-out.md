# A group's resumed scans kept every other group out

**Found by** a model testing from outside (`resumed_scans_exceed_the_share`).

**How it showed.** A group's 100 scans stalled. It opened 100 more, and the first ones resumed. Every other group then got 429 for `scans`.

**Cause.** A stalled scan has no place among the 200, and takes one without asking when its next frame is saved.

**Fix.** For a live scan, each other group counts with at most its share. The forecasts still have all of that group's work, and it gets no further scan itself.

**What cannot be fixed.** The group still runs more than its share, which is what the script asserts. The manual says both that a stalled scan blocks nobody, and that its next frame resumes it.
Up to that frame, a scan that will resume is the same as an abandoned one. So the count could be kept only by refusing live scans for abandoned ones, or frames of an accepted scan. Both risk data, and neither was built.

**Cost.** More than 200 scans can run at once, as they could before.

**Test.** `test_a_group_whose_stalled_scans_resume_beyond_its_share_keeps_no_other_out` in `tests/coordinator/test_shares.py`.
`test_a_group_whose_stalled_scans_resume_runs_only_its_share` is expected to fail.
