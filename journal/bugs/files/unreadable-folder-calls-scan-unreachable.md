# A folder of second copies that is another account's has a sound scan called unreachable

**Found by** a model testing the archive's fixes from outside, with `unreadable_manifest_has_no_warning.py --folder`. **It is open, and no fix was tried.**

**How it shows.** After `chown` of `second-copies/ID`, health has `data_unreachable` and names no folder. All frames and slices read back.

**Cause.** The store's check passes over files that it may not read. But listing and syncing their folder then raises, and ends the check.

**Test.** `test_a_folder_of_second_copies_that_may_not_be_read_is_named_and_the_first_count` is expected to fail.
