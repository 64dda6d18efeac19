# An output stood beside another run's recipe, or was vouched for as another volume

Found by a model testing the clients from outside. Scripts: `clients/reconstruct_slices_without_their_recipe` and `clients/npy_export_vouches_for_another_volume`.

**How it showed.** After Ctrl-C, new slices lay beside the old recipe. On a full disk they lay alone, and blocked the next run. After `rm vol.npy`, a record that was left
made `export` vouch for a volume from `reconstruct`, and `reconstruct` overwrite an export.

**Cause.** The slices were put in place before their recipe was begun. A record was tied to its volume only by name and size.

**Fix.** Both are written in a scratch folder first. An empty file then stands for the old slices while the recipe moves, and Ctrl-C finishes the moves.
Whichever command puts a new volume in place removes the other's record. A volume that another program copies over an export still goes unnoticed, as the manual says.

**Cost.** A few more renames and syncs for each result. After a crash in the hand-over, an empty file may stand in place of the old slices.

**Tests.** `tests/export/test_vouching.py`.
