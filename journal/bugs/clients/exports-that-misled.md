# `watch` vouched for a stale export, and smaller faults of exports

Found by a model that used the commands for a day's work.

- `watch_vouches_for_other_percentiles`. Any grey range passed for any percentiles, which were not recorded. They now are, and one function says whether an export is the one asked for. It also knows outdated ones.
  A digest of the recipe was considered, and left out: a scan's id already fixes its pixels, and an export begins before the centre is known. The request itself is compared, so a refusal can say what differs.
- `watch_hides_clipped_voxels`. The export's warnings were dropped. `test_an_export_is_vouched_for_only_with_all_the_flags_that_made_it` shows both.
- `binned_rerun_is_misplaced_in_zarr`. A binned slice was placed like a mean of blocks, but it has the axis on a pixel of its own. Links had the same fault. A first fix took that pixel for N // 2 in y too, where it is N // 2 - 1. `test_a_binned_rerun_lies_on_the_whole_volume_in_an_export_and_behind_a_link` shows it.
- `varied_sweep_tiffs_count_as_damaged`. The pattern of file names allowed no dot or digit in a setting's. `test_a_sweeps_advice_gives_the_slice_that_was_picked` exports twice.
- `python_refuses_what_the_manual_gives` and `mistyped_home_gives_a_traceback`. Percentiles were known only to the command, an array was asked for its truth, and `expanduser` raised. `test_python_takes_percentiles_and_arrays_and_an_unknown_home_is_refused_by_name` shows them.
