# The page took a volume's last projection for its series'

Found by a model testing the page from outside.

For a series with a gap that had reached projection 300, the page called projection 89 "the last that was saved". It was the last of volume 0, and the page now says so.

The number also left out `first_projection`, so such a series showed another frame, or asked for one that never came. It is added now.
A first attempt added it after skipping the missing frames, and failed the test: a volume's status numbers those as its series does, and only its origin counts them from 0.

`test_the_frame_that_stands_in_is_the_last_of_its_volume_and_says_so` shows it.
