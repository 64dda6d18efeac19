# A clean restart cut off the Dectris image that was on the wire

Found by a model testing the connectors from outside, with `sigterm_cuts_image_on_the_wire`. With 8 MB images at 8 a second over 1 Gbit/s, two of three restarts lost one.

[The first fix](dectris-stop-loses-an-image.md) took an empty queue for an idle detector, but ZeroMQ shows only whole messages. The bridge now compares the bytes that the kernel has received with those of
the messages that it has taken. It hangs up just after an image, if no other has begun, or after a second of silence. Nine restarts in three runs of the script then lost none.

A stop in mid-series can take a second longer. If the link is never idle within `--drain-s`, the detector still drops its queue, and the log now warns of that. So it does with an image that begins in the very moment of the
hang-up. The protocol has no way to ask a detector to pause. The test is `test_a_stop_waits_for_an_image_that_is_on_the_wire`.

Its cost is that longer stop. [A busy link](dectris-stop-on-a-busy-link.md) is now waited for.
