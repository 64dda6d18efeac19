# One hung store or archive stalled the views of sound data

Found in 0.9.0 by a model testing tokens and viewers from outside.

**How it showed.** While the archive hung, six chunks of an archived scan kept another group's cut waiting for over a minute. A hung disk did the same
to regions at the sound stores, long after it was called down. With a store paused, a Zarr plane took two minutes.

**Cause.** Waits for a disk, a store or the archive held places that all volumes share: those for decoding, and the eight for large bands. No wait
heeded the news that a store was down, and each slice of a piece met the same silence anew.

**Fix.** The disk, the stores and the archive each have their own places, and the decoding threads only compute. A read that meets silence ends its
piece, and fails the queue behind it. Reads of the disk have a limit for each 8 MB. A piece goes to the other holder once the leader calls its store
down, and a store that was silent is asked last for 30 s. Bands that need the archive have places of their own. The limit of 120 s on a whole band or
chunk is gone.

**Cost.** Up to three times as many packed slices can wait to be decoded, and each read changes threads once more. Bands that wait for a hung store
still hold their places until it is called down, or its disk's limit is up.

**Tests.** `tests/viewing/test_stalls.py`.
