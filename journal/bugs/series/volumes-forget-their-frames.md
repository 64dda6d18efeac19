# A volume forgot its angles, its skipped frames and why it failed

Two models found these while testing series from outside.

**How it showed.** After 256 further volumes or a new leader, a volume's recipe had the planned angles and no skipped projections, its warnings were gone, and a failed one gave no reason. Its slices were right.
A reader who waited for a volume beyond a series' end was told that it was `complete`.

**Cause.** All of the first follows from the frames' records, which a volume had only if it had been opened for workers. For the second, a volume took its series' phase, and its number was checked only before the wait.

**Fix.** An ended volume gets its frames' records before its status or recipe is given. One that failed on workers falls back on its series' reason. A volume beyond the end is closed at `finish`, and its readers get 422.
Storing these facts with the slices would have changed the format, and done nothing for the series that exist.

**Cost.** The first status or recipe of such a volume reads the manifests of its projections, and gets 503 while those are out of reach.
If a re-run's source is deleted, its volumes' measured angles and frames of zeros cannot be told any more. The recipe warns of the angles.

**Tests.** `test_volumes_tell_the_next_leader_s_readers_of_their_angles_blanks_and_failures` in `tests/system/test_measured_angles.py`, and the waiting reader's in `tests/coordinator/test_segments.py`.
