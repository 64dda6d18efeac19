# Lists of angles with two readings were read in one, and cut-short raw files as zeros

The first two were admitted in [reading-files.md](../../reading-files.md), and had tests that were expected to fail. The others were leads of models testing the
file readers from outside, without scripts.

| Input | What happened | Cause | Now |
|---|---|---|---|
| Two columns that both count, from 0 and from 1 | Slices were turned by a degree | The first was always the counter | Refused. No frames can tell |
| Radians in steps of 67.123 degrees, of a round sample | Taken as degrees | The range, 279.993, passed for round, as one in 25 does by chance | A multiple of 10 must be met within the list's own jitter. Only multiples of 180 keep the old slack |
| `- 90.0` | The sign was dropped, or those lines were | The dash passed for a column or a title | Refused, unless it is on every line and also before a zero or a minus, as in YAML |
| `pos=1.5 tilt=0.1` | The tilt became the angles | `tilt` named the rotation, as in electron tomography | It no longer rules out other columns, and the frames decide |
| HDF5 external storage whose raw file is short | Zeros were read | HDF5 pads with no error | Refused, naming the file |

**Cost.** A table of `1 0`, `2 1` and so on now needs a header. So does a table with `tilt` and another changing column, if the sample is round.

**Tests.** The last three of `tests/sources/test_readings.py`, the dashes in `test_angle_text.py`, and `test_a_raw_file_that_is_cut_short_is_not_read_as_zeros`.
