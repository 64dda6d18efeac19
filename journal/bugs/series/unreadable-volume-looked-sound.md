# A volume that could not be read looked sound

Found by a model that used the page in Chromium. With its stores down, a volume had green rows and `unreachable: null`.

Losses are kept by segment, and were looked up by the volume's name. The leader now keeps the numbers of a segment's absent slices, at 8 bytes each, and gives each volume its own.
Absent frames are still counted only in the series' status.

See `test_a_volume_that_is_out_of_reach_says_so_in_the_status_that_colours_its_rows` and `test_each_volume_has_its_own_share_of_a_segments_absent_slices`.
