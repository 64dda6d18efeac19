# A dead store could not leave once a rebuilt scan had been archived or deleted

Found by a model that tested the operator's tools from outside.

**How it showed.** The ledger and one store were lost. After the rebuild a scan was archived or deleted, and the leader restarted. `leave` of the dead store then waited for ever, for a folder that was "unknown to the ledger".

**Cause.** Only a store's own listing cleared it of a folder that had been seen before the rebuild. Its drain wanted that folder on two other machines, which had erased it.

**Fix.** A drain passes over such folders if their scans are archived or deleted. Others still count, since a rebuilt scan may lack what only dead stores have.

**Cost.** One more read of the ledger in each look at a drain, while there are such folders.

**Test.** `test_a_folder_that_was_once_forgotten_holds_up_no_drain_after_its_scan_has_left_the_stores`.
