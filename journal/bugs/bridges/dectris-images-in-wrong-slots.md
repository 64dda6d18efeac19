# Dectris images got the wrong kind or angle, or none

Found on 0.7.0 by models that tested the bridges and the clients from outside. The tests are in `tests/bridges/test_series.py`.

| Script | How it showed | Cause | Fix |
|---|---|---|---|
| `bridges/dectris_flats_saved_as_darks` | Flats that were taken twice became the darks | Only the distance of series ids decided | `--darks` and `--flats` decide first |
| `bridges/dectris_lost_flat_shifts_angles` | Later angles were a step off | A lost image where projections pause counted as one | The series is set aside, as where they begin |
| `dectris_earlier_flats_hide_markers` | Flats within a series were declared as projections | Earlier flats were taken to show that it held none | It is held to its end, unless `--order` rules them out |
| `dectris_order_cuts_series_wrongly` | A complete scan with every angle wrong | The counts cut the series, whatever its markers said | Markers win. If projections have begun, the rest is set aside |
| `dectris_extra_closing_flats_dropped`, `dectris_flats_of_other_shape_erased` | Flats were nowhere | A frame without a fitting slot was dropped | It is set aside. Flats of another shape lead the next scan |

The cost is that a series whose every image is marked as a projection is sent at its end, unless `--order` is given.
Unmarked darks and flats of equal or unstated number needed [another fix](dectris-unmarked-kinds.md).
