# After an upgrade, `rebuild` left out projections with measured angles

Found by a model that tested upgrades from outside. It named 16 of 61 acknowledged frames as missing, and 195 of 200 if the cluster had gone back once.

**Cause.** Stores of 0.9.0 save no angles, so the leader does that when a scan stalls. It did so only once, although such stores could take more frames afterwards, or repair a disk without its sidecars.

**Fix.** It goes on doing so until the upgrade is finalised.

**Cost.** Until then, each survey audits the stalled scans that have measured angles.

**Test.** `test_a_stalled_scans_frames_are_described_on_the_stores_until_none_of_those_can_be_of_0_9`.
