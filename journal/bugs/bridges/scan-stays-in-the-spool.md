# A scan stayed in the spool for ever, or blocked all later ones

Found on 0.7.0 by models that tested the bridges and the clients from outside. The tests are in `tests/bridges/test_delivery.py`.

| Script | Cause | Fix |
|---|---|---|
| `bridges/oversized_series_blocks_all_later_scans` | Scans went strictly in order, and each 429 was waited out | A scan without room is put off, and tried in the next round. One that borrows its flats still waits for it |
| `bridges/restart_after_lender_deleted` | Each start copied the lender's frames again, and a failure stopped the scan | The scan's own frames go regardless. The cluster is asked which copies it has |
| `bridges/lender_lacking_a_flat_strands_scans` | The scan was declared before the copy was tried | A lender is checked at the start, and before each scan |
| `bridges/deliver_never_sends_kept_scan` | Without a detector, nothing ended the wait for closing flats, or for a refused scan's end | `deliver` does without those flats, and waits for no refused scan |
| `bridges/unusable_centre_not_searched` | Only the client's own checks led to a search | So does the cluster's `offset_axis` |
| `bridges/documented_options_refused` | Options were checked against frames of 1 x 8192 | They are checked against the size that allows the most |
| `deliver_elsewhere_calls_half_a_scan_saved` | A scan that the cluster did not know was opened anew in silence | The frames that went before are listed as lost, unless it has them |

The cost is that scans can reach a full cluster out of order. A series that is sorted by its markers at its end still needs the bridge itself, and `deliver` says so.
