# `previous` lent older flats although the newest were all lost

Found by a model testing the bridges from outside, with `previous_skips_lost_flats`. No image of a scan's flats came. The next scan took none, and was complete with those of the scan before both.

Leading flats that are lost before a scan is declared get no slot. So the scan seemed to have taken none, borrowed, and lent its copy on.
It now records that its flats never came, found no room or came damaged. It still borrows for itself, with a warning, but later scans without flats stay in the spool, as the manual says.

The cost is that they stay there until new flats are taken, even if the series without images was only armed and disarmed. An unmarked one counts if it may have been flats. The spool's state has three new fields.

Over pvAccess without tomoscan, the options promise flats for every scan, so counting all absent ones as lost would leave `previous` of no use. They count as lost if the ids leave room for them and for little else, or if the connection was lost and the ids do not rule it out.
Counting any wider gap was rejected, since live view skips ids while the channel's plugin is off.

Where ids restart with each acquisition, lost flats leave no trace: the stream is that of a scan that took none, so no fix is possible. `test_without_tomoscan_lost_flats_count_as_lost_if_the_ids_restart` is expected to fail.

The tests are `test_flats_of_which_no_image_came_do_not_give_way_to_older_ones` and the four after it, in `tests/bridges/test_previous.py`.
