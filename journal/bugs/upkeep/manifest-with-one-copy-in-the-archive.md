# A killed leader left a manifest with one copy in the archive

Found by a fault run in CI, with seed 1 and kills, pauses and clocks. Archiving had worked this way since before 0.10.0.

**How it showed.** `archive_matches` failed. The folder had a sound manifest in both trees, and another in only the first. Nothing was lost.

**Cause.** By the times in the logs, the leader was killed after one store had written the manifest, and before another had copied it. Its successor's manifest had another name.

**Fix.** Before a scan counts as archived, any manifest that is already there is checked, which makes its second copy.

**Later.** The same kill, or an archive that fails between the copies, could leave one when an archived scan's manifest was written anew. Every such write now makes that check. Seven aimed kills had not shown it.

**Test.** `test_a_manifest_gets_its_second_copy_if_its_leader_dies_after_the_first` in `tests/system/test_archive_faults.py`, and the one after it.
