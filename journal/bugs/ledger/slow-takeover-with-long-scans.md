# Many long scans, or a crowd of callers, could slow a takeover or cause one

Seen by models that loaded a coordinator on machines with three or four times more work than cores: [long scans](../../history.md#a-takeover-with-millions-of-angles) and [crowds](../../busy-coordinator.md#wrong-guesses).

**Tried again** on three cores that nothing else used, with etcd. 40 callers declared 199 scans of 30,000 angles, which caused no takeover in that one run. The leader was then killed five times.

| The standby | Until a published slice could be read |
|---|---|
| Was called a spare | 1.6, 1.7 and 1.8 s |
| Had just begun to listen | 2.2 s, twice |

So with processors to spare, as the promise requires, neither showed. On an overloaded machine a leader that cannot write for 1.2 s looks dead, and no rule can tell the two apart. That limit is now in `docs/scale.md`.
The storm of 1,600 pollers was not run again.

**One cause was a bug.** A standby counted as a spare before it had read the running scans' settings, so a rolling restart led straight to the slowest takeover. It now counts only once it has.

**Cost.** With those 199 scans, a restarted standby was a spare after 4.5 and 5.6 s, its start included. Until then health has `standby_down`, and `ready` waits.

**Test.** `test_a_standby_is_no_spare_until_it_has_read_the_running_scans_settings`.
