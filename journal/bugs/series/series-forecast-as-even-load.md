# A series was forecast as an even load

Found by a model testing admission from outside.

| Script | How it showed |
|---|---|
| `series_with_gaps_delays_others` | A scan that met a volume was forecast at 0.1 s, and took 25 |
| `overlapping_windows_are_late` | Thirty overlapping windows were forecast at 2 s, and took 20 |
| `series_with_flats_last_is_late` | A series with `flats_last` was forecast at 3.5 s, and took 24 |

**Cause.** The work of all volumes was spread along one line, from the first projection to the last. Really it comes only within windows, for four volumes at a time, and after the flats.

**Fix.** A `Timetable` gives how much can have been added by each time, and how many volumes are whole. It has a closed form, so a million volumes cost no more than one.
Finishing and returning wait for a volume's end, and its tail counts from there. What workers have added to open volumes is taken off, or a slow series would seem to have half a volume of backlog.
The forecast's steps grow to minutes, and hide whether a volume or a scan ends first. A scan within a step of a volume's end is taken to wait for it.

**Failed attempt.** At first the sums that a lost worker had of overlapping volumes were added to a whole volume's time. That refused four overlapping volumes which fit, and the script's control passed all the same.

**Weighed.** Adding one volume's time to every later scan's tail. That refuses the scans that fit in the gaps.

**Cost.** The three cases are refused unless their deadlines allow for them. So is a scan that would just have missed a volume.

**Tests.** `tests/coordinator/test_series_forecasts.py`.
