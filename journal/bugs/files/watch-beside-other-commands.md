# `watch` stumbled over re-runs, lenders, a running `submit` and dots in names

Found by models that tested `watch` from outside.

| How it showed | Cause | Fix |
|---|---|---|
| A file with the name of a re-run was never sent | It asked the re-run for its frames | Such a name is passed over |
| A restart with another `--center-from` or `--flats-from` sent a running scan twice, and left the first stalled | A begun scan kept its flags, but not its lenders | They are read from its notes |
| It cancelled the user's running `submit --flats-from` of the same file | Any difference from the file made a scan stale | A running scan is cancelled only if `watch` began it |
| `--export 'out/{name}'` failed for `pin.nxs.h5` | The end of the name chose the format | That dot becomes `_` |

A first version did not carry on if `--flats-from` was added or dropped, and still cancelled a `submit` of another dataset in the file. A model that tested the fixes found both. Another found that the second version knew only followed scans for its own, and so left the scan of a replaced file stalled.

**Tests.** The last ones in `tests/system/test_watching.py`.
