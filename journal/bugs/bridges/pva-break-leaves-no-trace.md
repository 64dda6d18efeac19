# A pvAccess bridge carried on across a lost connection

Found by a model testing the bridges from outside, with `pva_series_cut_short_called_whole` and `pva_darks_of_a_missed_scan`.

| How it showed | Cause | Fix |
|---|---|---|
| A series was finished as complete when the bridge was stopped or cut off in its middle | A lost channel was noted only at the next frame | An acquisition that is not full is whole only if its end was seen: the next frame follows with no break or gap, or the camera is in reach and silent |
| Without tomoscan, a scan got the darks of one whose projections were missed | Leading frames waited across any gap | Those from before a break are kept only if running ids put them directly before these projections. Closing frames had the same fault, and got the same rule |

Calling `lose_track` when the channel goes, as was proposed, is not enough: placing the frames that still wait undoes it.

Without tomoscan, a series that was stopped early now stalls if the bridge is stopped before live view or `--silence-s` has ended it. `tests/bridges/test_breaks.py` shows both faults.
