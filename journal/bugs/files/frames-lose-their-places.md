# Frames got wrong angles where others were lost or invalid

Found by two models testing the file readers and the clients from outside. Scripts: `science/lost_file_of_many_pages_unseen`,
`science/first_projections_lost_taken_for_last`, `science/invalid_frames_stretch_the_range`, `science/clock_in_names_taken_for_counter`,
`science/rerun_angle_range_forgets_lost_frames` and `clients/angle_range_ignores_lost_frames`.

**How it showed.** Ordinary files gave slices with angles up to 24 degrees off, and exit status 0.

**Cause.** Wherever the evidence for a frame's place did not fit, it was dropped, and the frames were numbered one after another.

| Case | What was dropped | Now |
|---|---|---|
| Files of many pages | Ids were per file, so their count did not match | Each page gets an id. A gap among files of unlike lengths is refused |
| A clock before the counter | The first changing number was taken | A number that counts is believed before one that measures. A clock alone must be even. Counters that disagree are refused |
| The first projections lost | The ids of the flats before them | Those ids say which end was lost. A jump that fits nothing is refused |
| NXtomo's invalid frames and sequence numbers | Both | With `--angle-range`, gaps in the numbers are lost frames. Invalid frames are refused, since they may have been taken again |
| `--angle-range` for a re-run or exported frames | `lost_frames` | The places are read from the scan's present angles |

`FrameIds` can now carry a doubt, so a reader can say "frames may be missing, at unknown places". `sources/files/places.py` has the rules.

**Options.** A new setting with each frame's place was considered for re-runs. It would not have helped scans that are stored already, or senders over HTTP.
The angles hold the same fact: they must lie on a grid with exactly `lost_frames` empty places. Otherwise the range is refused.

**A wrong guess.** Numbers were first taken for a clock whenever that made their steps smaller. A counter that jumped from 17 to 10000 then passed for one.

**Cost.** Some files that were read wrongly or by luck now need `--angles`.

**Tests.** `tests/sources/test_places.py` and `tests/model/test_places.py`.
