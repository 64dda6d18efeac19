# A clean stop lost Dectris images if the link was never idle

It was a known issue without a test, left open by [an earlier fix](dectris-stop-cuts-an-image.md). A model that worked on the bridges reproduced it.

The detector drops what it has queued for a connection that closes. The bridge looked for a gap between images, but hung up regardless after `--drain-s`.
It now reads on until there is a gap, if need be to the end of the series. Only a second signal cuts that short.

Any gap used to do, but an image that is dealt out while the bridge hangs up is lost too. A first version asked for one gap of 5 ms. With a real ZeroMQ sender on three busy cores,
1 of 24 stops still lost an image, at 200 a second. So two gaps of 20 ms in a row must come first. Then none of 24 did, at 20 to 1,000 images a second.

## What it costs

Above about 50 images a second, or on a full link, a stop lasts until the series ends. The bridge delivers meanwhile. From `--drain-s` on it also spools each frame at once, so a service manager that kills it then finds little in memory.

## What no bridge can do

It cannot both end at `--drain-s` and lose nothing. The detector deals an image to a connection once, and drops that connection's queue when it closes. The reader cannot stop the dealing: a PULL socket sends no message,
and a reader that stops reading only fills that queue. On a link that is never idle, the queue is never empty, so every hang-up loses an image, as 0.7.0's did. The bridge keeps the images, and a second signal chooses the other way.

The protocol has neither acknowledgements nor a pause. If the bridge's machine stands still for a whole gap between its last look and the hang-up, one image can still go. The next start lists it.

The tests are in `tests/bridges/test_dectris_stop.py`, and the last in `tests/bridges/test_delivery.py`.
