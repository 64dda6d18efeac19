# Work that no forecast had kept its scan's place

**Found by** a model that tested admission from outside: `frames_of_zeros_delay_others`, `second_pass_delays_others`, `slow_cold_scan_delays_others` and `sectors_take_the_link_unforeseen`. The manual admitted the same of a `center_guess` that is far off.

**How it showed.** Scans of a second's work took 14 to 38 s, against deadlines of 5 to 18 s. No node failed, and the scan ahead had time to spare.

**Cause.** Everything was shared out in the queue's order, which was right only while every forecast held. Only a stall or a fast detector had it judged again.

**Fix.** The leader watches the victim, since no list of causes would be complete. A few times a second it forecasts the queue as it stands, with no bad luck. A scan that would be late is [rescued](../../../docs/architecture.md#when-a-forecast-fails) once its deadline is near. Work that no forecast sees at all still shows, as time that the victim has waited. Known causes matter only when two deadlines cannot both be kept: the scan that overran then loses.

**Options that lost.** They were reasoned about, and not built.

- Counting every possible second pass at admission would halve what is accepted.
- Always putting repeated work last would make its scan late behind re-runs that have hours to spare.
- Always going by the earliest deadline would let later scans delay earlier ones by far more than 2 s.

**Cost.** Two forecasts of the queue every 0.3 s, and less often for a long queue. None is made while the queue is in the order of its deadlines. A rescued scan may still use half of its deadline. A new leader does not know who overran before it, so such a scan then gives way only if it can spare the time.

**Tests.** `tests/coordinator/test_overruns.py`.
