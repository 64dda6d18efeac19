# A trial copy of a folder took its original's ports

Suspected by a model that read how `up` reopens a folder.

**How it showed.** A copy that was started while the original was stopped listened at the same addresses and took the same tokens, so a group's file led to the trial.

**Cause.** `up` kept any port that was free, and did not ask whether the folder was a copy.

**Fix.** If the same cluster, by its secret, is still where this folder was last started, the copy gets none of its ports. A folder that was moved keeps them.
A copy whose original has been moved or removed before the copy's first start cannot be told from a move.

**Cost.** A copy that is to replace its original needs new files for its groups, unless the original is removed first.

**Test.** `test_a_copy_leaves_the_ports_to_its_stopped_original_and_a_moved_folder_keeps_them`.
