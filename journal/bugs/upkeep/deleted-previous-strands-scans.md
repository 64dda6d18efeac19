# Deleting the last scan kept later ones in a bridge's spool

Found by a model testing the connectors from outside, with `deleted_previous_scan_strands_later_scans`. With `--darks-from previous`, every later scan was refused with "was deleted", also by `deliver`.

The spool knew one previous scan, and only a failure after the scan's declaration was survived. It now keeps the 100 before that too. A lender that no longer has its frames is forgotten, and the one before it
is asked. If none is left, the scan is treated like the bridge's first. The cost is a longer state, and a few requests for each lender that is gone. The older flats may be of another beam, and the scan's warnings name their lender.
The test is `test_a_deleted_previous_scan_gives_way_to_the_one_before_it_or_to_none`.
