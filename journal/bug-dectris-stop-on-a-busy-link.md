# A clean stop lost Dectris images if the link was never idle

It was a known issue without a test, left open by [an earlier fix](bug-dectris-stop-cuts-an-image.md). A model that worked on the bridges reproduced it.

The detector drops what it has queued for a connection that closes. The bridge looked for a gap between images, but hung up regardless after `--drain-s`.
It now reads on until there is a gap, if need be to the end of the series. Only a second signal cuts that short.

Any gap used to do, but an image that is dealt out while the bridge hangs up is lost too. A first version asked for one gap of 5 ms. With a real ZeroMQ sender on three busy cores,
1 of 24 stops still lost an image, at 200 a second. So two gaps of 20 ms in a row must come first. Then none of 24 did, at 20 to 1,000 images a second.

## What it costs

Above about 50 images a second, or on a full link, a stop lasts until the series ends. The bridge delivers meanwhile. A service manager that kills it sooner loses the frames in memory too.

## What no bridge can do

The protocol has neither acknowledgements nor a pause. If the bridge's machine stands still for a whole gap between its last look and the hang-up, one image can still go. The next start lists it.

The tests are in `tests/bridges/test_dectris_stop.py`.
