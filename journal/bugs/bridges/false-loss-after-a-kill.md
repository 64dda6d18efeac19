# A bridge that had been killed reported saved frames as missing

Found by `test_a_kill_as_a_message_comes_takes_no_earlier_one[21-0]`, which failed by chance.

**How it showed.** After the kill, `bridge deliver` listed projections as missing and did not exit with 0, although the cluster had them.

**Cause.** A frame's file is erased once the cluster has saved it, which can be before any state says that it came. The next start knew only the state and the files that were left.

**Fix.** A start asks the cluster about every slot of an open scan that it knows nothing of, up to the first unsaved projection after the latest known one.
It also asks before it calls a frame with no file lost. A scan's declaration goes into a draft before its first frame is sent, so a slow sync cannot hide it.

**Cost.** One request for each such slot. `deliver` now needs the cluster for an open scan even if it holds none of its frames.

**Test.** `tests/bridges/test_stale_state.py` kills a bridge with a chosen number of frames saved and erased.
