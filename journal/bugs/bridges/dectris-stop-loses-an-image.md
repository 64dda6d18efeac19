# A clean restart lost a Dectris image

Found on 0.7.0 by a model that tested the bridges from outside: `bridges/sigterm_loses_frames_mid_series`. Each SIGTERM in mid-series
cost one projection, with "no loss" in the log.

The reader stopped by the clock, and closed the socket with a message in ZeroMQ's queue. It now reads on to a moment when the queue is empty, for up to
`--drain-s`. Then it shuts the sending half of the connection, so that the detector closes first, and takes what was on its way.
`disconnect` would not do, since it discards the queue too.

A stop can take a second longer. What the detector has dealt to the connection, and not sent, it drops itself. The next start lists that.
The test is `test_a_stop_keeps_every_image_that_the_detector_has_handed_over`.
