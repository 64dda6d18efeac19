# An archived folder that nobody could list blamed a sound store, and hid one without the archive

Found by a model testing the coordinator's fixes from outside. Script: `bad_archive_folder_blames_a_sound_store`, also with `--unmounted`. It came with [an earlier fix](health-misjudges-restarts-and-owners.md).

**How it showed.** A store that was restarted had `store_trouble` for about 50 s. That of a store without the mount ended.

**Cause.** A restarted store was tried on the newest scan's folder at once, and the others only at the next minute. Once all had failed, health blamed the archive, and dropped every store's failure.

**Fix.** A failure on that folder is kept apart from one on the archive itself, and counts only while another store can list the folder. When one store fails, the others are tried again in their next round.

**Cost.** One more listing by each store when another begins or ceases to fail. The stores are asked once a second, each by itself, so the first to fail is blamed until the others have answered, as when the whole archive goes away.

**Test.** `test_a_folder_that_no_store_can_list_blames_no_sound_store_and_hides_no_other` in `tests/coordinator/test_health.py`.
