# A group's resumed scans exceeded its share, and kept every other group out

**Found by** a model testing from outside (`resumed_scans_exceed_the_share`).

**How it showed.** A group's 100 scans stalled. It opened 100 more, and the first ones resumed. Every other group then got 429 for `scans`.

**Cause.** A stalled scan has no place among the 200, and took one without asking when its next frame was saved.

**Fix.** A scan that resumes while its group or the cluster has no place left takes its frames, but gets no worker until it or a volume has them all. It shows `waiting_for_workers` and says why.
It gets the next free place, before any new scan. Its header has `awaits_place`, so a new leader knows. A leader of 0.9.0 ignores that, and runs it.

| Option | Why not |
|---|---|
| Count each other group with at most its share | This was the first fix. The group still ran 200, and over 200 could be admitted |
| Let it wait for a place even with all its frames | This was the second fix. A model testing it from outside saw such a scan miss its deadline beside idle workers. It also saw a second group's first scan take the places of 20 that had resumed, since those were judged again on each tick |
| Let stalled scans keep their places | Abandoned scans would get live ones refused |
| Leave the scan `stalled` while its frames come | Exports and incomplete re-runs take that state for the end of its frames |

**Cost.** Such a scan has all its computing in its tail, which admission had allowed for. For that long its group does exceed its share, which stays an expected failure. Its state is still `acquiring`, which is all that the script counts, so the script must leave out those that wait.

**Tests.** Those on resumed scans in `tests/coordinator/test_shares.py`.
