# An archived manifest that the stores may not read had no warning

**Found by** a model testing the archive's fixes from outside, with `unreadable_manifest_has_no_warning.py`. It came with 3f69f47, and no release had it.

**How it showed.** One copy of a scan's manifest was given to another account. The status, health and the logs said nothing, although one usable copy was left.

**Cause.** The scrubber checks the manifest apart from the other files, and kept only the count of its copies.

**Fix.** It reports the manifest's trouble as it does that of any file.

**Cost.** None.

**Test.** `test_a_copy_of_the_manifest_that_may_not_be_read_gets_a_warning`.
