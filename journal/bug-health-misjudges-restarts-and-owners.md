# Health can misjudge a restarted store, or one whose files have another owner

Found by a model testing the fixes to health from outside. **All three are open, and no fix was tried.** No data is lost by any.

| Script | How it shows | Cause | To try |
|---|---|---|---|
| `store_of_another_uid_is_a_spare` | Stores under another user id count as spares, and cannot read archived scans | The leader's trial lists a folder that never exists | List an archived scan's |
| `ready_passes_a_workers_cut` | `ready` passes a worker's cut from a store that has just restarted | A worker takes a store back in while it is down, and does not say which have answered | Report that, as stores do |
| `chown_raises_data_lost` | `data_lost` for 0.7 s, just as files are given back to their store | Probably that the manifest is read before the stores are listed | Heed a listing that has it |

**Tests.** Those of `tests/known_issues/test_upkeep.py` are expected to fail.
