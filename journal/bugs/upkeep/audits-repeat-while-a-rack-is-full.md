# Audits repeated while a rack was full

A model that tested the stores suspected it, and [the fix for short silences](rack-hiccup-leaves-one-rack.md) made it worse.

**How it showed.** A running scan was audited twice a second, as a repair. Each survey also loaded and audited every ended scan that lacked a second rack or a third copy. Real repairs queued among those.

**Cause.** Only a whole scan gets a layout, so nothing remembered that an audit had got as far as it could.

**Fix.** Such an audit leaves an *impasse*: the holders and the layout that it saw, and which stores had room for what. The scan is audited again when one of those changes, or a store comes or goes.
Health still says what it lacks.

Longer pauses between the audits would have delayed the copies once there was room.

**Cost.** The leader keeps that much of each such scan in memory. A new leader audits each once more.

**Test.** `test_a_scan_is_not_audited_again_while_the_other_rack_stays_full`.
