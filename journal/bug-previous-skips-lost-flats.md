# `previous` lent older flats although the newest were all lost

Found by a model testing the bridges from outside, with `previous_skips_lost_flats`. No image of a scan's flats came. The next scan took none, and was complete with those of the scan before both.

Leading flats that are lost before a scan is declared get no slot. So the scan seemed to have taken none, borrowed, and lent its copy on.
It now records that its flats never came, found no room or came damaged. It still borrows for itself, with a warning, but later scans without flats stay in the spool, as the manual says.

The cost is that they stay there until new flats are taken, even if the series without images was only armed and disarmed. An unmarked one counts if it may have been flats. The spool's state has three new fields.

Over pvAccess without tomoscan, this stays open. The options promise flats for every scan there, so counting absent ones as lost would leave `previous` of no use. A gap in the ids might tell, and was not tried.
`test_without_tomoscan_flats_of_which_no_frame_came_count_as_lost` is expected to fail.

The tests are `test_flats_of_which_no_image_came_do_not_give_way_to_older_ones` and the two after it, in `tests/bridges/test_previous.py`.
