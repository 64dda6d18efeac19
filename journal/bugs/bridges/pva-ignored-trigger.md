# One ignored trigger shifted every later angle

Found by a model testing the bridges from outside, with `pva_ignored_trigger_shifts_angles`.

A busy camera ignores a pulse of a fly scan. Its ids and counter have no gap, and tomoscan sends a spare pulse, so the scan was complete with two thirds of its projections a step off. The bridge went by numbers alone.

`Pace` now compares each time stamp with the beat of those before it. A frame that lags by 0.8 periods waits. If a later one is on time again, the IOC was only busy. If 64 more do not gain, or the scan ends, the rest of it is set aside.
A first version decided after eight frames, and took a burst at the scan's start for its beat. A second kept the first frames' period, whose error soon hid the lag.

| Option | Verdict |
|---|---|
| Count each interval of a whole number of periods, as tomoscan's class for 32-ID-C does | An IOC that stalls and catches up makes one too |
| Move the later frames on by a slot | The stamps are often times of arrival, and a step of the IOC's clock looks the same. That would swap one guess for another |
| **Set them aside** | Chosen |

The cost: a fly scan is declared at its ninth projection, and one with an ignored trigger must be taken again. Without tomoscan nothing says that a scan flies, so a pause there is still taken for a pause.
`tests/bridges/test_order.py` shows it.

Of 200 simulated scans each, with stamps that scatter over 0.1, 0.2, 0.3 and 0.5 periods, no sound one lost a frame. An ignored trigger left some frame in a wrong slot in 0, 2, 10 and 135.
A delay in the first eight frames that takes thirty more to make up is taken for an ignored trigger.

After [ramps were allowed for](braking-taken-for-an-ignored-trigger.md), 100 scans each gave no false alarm, and 0, 0, 8 and 71 misses. The check has not been extended to scans without tomoscan:
a step scan that pauses for a period has the same stamps, and would lose the rest of its projections.
