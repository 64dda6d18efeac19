# A clean stop lost images if Dectris series followed each other closely

Found by a model testing the bridges from outside, with `stop_between_series_loses_images`. With 60 ms between fast series, 4 of 14 stops lost up to three images.

A stopping bridge [waits for two wide gaps](../bridges/dectris-stop-on-a-busy-link.md). It counted the pauses after an `end` and a `start`, and so hung up among the next series' first images.
Only gaps between images of one series count now.

Hanging up at once after an `end` was dropped on paper. A `start` that is dealt out in that moment would be lost, and its whole series with it.

The cost is that a stop lasts until the detector pauses for about 0.1 s between series, or until a second signal. The test is `test_the_pauses_between_series_are_no_gaps_between_images`.
