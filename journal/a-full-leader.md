# Why the leader of a facility fills up

The aim was 100 stores and 1,000 busy workers at 10 GB/s on 0.4 of a core, through a lost rack. **It is not reached: the whole of `benchmarks.facility` still overloads the leader, before any fault.**
[The earlier work](crowd.md) had found that calls fill it. Unless stated, a figure is one run on a quiet machine with 32 virtual EPYC cores.

| | Before | Now | Target |
|---|---|---|---|
| Cores, idle, with 100 stores and 1,000 real workers | 0.56 to 0.69 | **0.34** | 0.2 |
| The same with 2 stores, and workers that only report | 0.49, on another machine | 0.16 | |
| A restarted coordinator leads; has those 1,000 workers, s | 3.4; 11.7, on another machine | 2.2; 4.3 | 3; 10 |
| Cores for a series of 200 volumes a second | 0.96 | **0.73**, with tails of 0.96 s at p99 | 0.3 |
| The whole facility | Three runs of three broke down | **Four of four** | |

2,000 workers were not run. The changes were measured in two groups, and not one by one.

## Cheaper calls: one HTTP server

Coordinators and ledgers now use the stores' server, and calls between nodes its connections. The bytes on the wire are the same, so no version was needed.
What aiohttp's server did by itself is a few lines in `net/serving.py`. Answers no longer have `Date` or `Server`, and a route's first part must be fixed.

A call still costs about 0.2 ms, nearly all of it the interpreter with cold caches. A wrong guess was that the transport was most of that. The `websockets` library frames a call in 6.5 µs. Code of our own took 3, which is not worth owning.

## Fewer calls

An idle worker is held for 2.4 s. It would then find a new leader a second later, so that one *summons* every node over the connection that it keeps to each standby.
It is missed after 3.5 s, which health's 4 s allow, or 1.1 s after it gets rows. So rows stay with a dead worker for no longer than before.
Holds end on a grid of 50 ms, so the leader wakes for many at once.

Stores still make half of an idle leader's calls. They cannot speak less while a second of silence means that one is down.

## Why a lost rack stalled everything

The protocols are not at fault. In the simulator, where no core is short, 20 stores and 10 workers lost the leader's rack on four seeds, paused or switched off.
The worst acknowledgement took 1.3 s, the worst tail 2.7, and opening a scan 2.6. The benchmark counts a late opening in its acknowledgements, so an overloaded leader looks like stalled stores.

A leader that is nearly full then makes itself more work:

| Found | How | Remedy |
|---|---|---|
| A new leader asks each store a dozen things at once, each on a new connection | Handshakes were a third of its profile after the loss. In the simulator it dialled 35 stores 413 times within two seconds | Beyond 16 stores it dials four at a time, and those who wait take idle connections: 134 times |
| Adopting a lease looked through all leases | The same profile | It looks only if those rows have been leased in this term |
| While a write was late it refused all nodes, which then retried at every coordinator | Standbys used 0.8 of a core | A call waits 0.6 s for that write |
| Its own stalls timed out the ledger's answers, which had come | By the code | A late timer first lets the socket be read |
| Rounds of scheduling took over a second, and ran every 0.4 s and at each acceptance | Its ticks' times | A crowd gets one for each hold, and at most a quarter of the time. A lost worker's rows are still dealt at once |
| A crowd that called at once made one long turn of the loop | By the code | 64 workers a turn |
| Health compared every worker with every store, and each status made a forecast | A fifth of a profile; a tenth of another | One intersection; a forecast is kept for a hold |

**The first two came after the last whole run, so their effect at full size is unknown.** The others did not cure it.

## What is left

In the last profile before the loss, admission was a quarter of the leader, dealing an eighth, and workers' reports and orders a tenth. Its writes took 1.3 to 2.1 s, and it heard only 460 reports a second.
One admission stalls the loop for 0.2 to 0.35 s, since it forecasts every lease of every scan several times.

**The benchmark also overloads its machine.** At half its size, the processes of 500 workers were full and used 11 to 13 cores, so scans fell behind, and one did not end within 70 s.
At full size the leader shares its core with others, scans are refused for lack of link, and there are three times the leases of a cluster that keeps up. So the target needs more machines, or a smaller `--scale`, to be judged at all.

The state machine alone takes 0.66 of a busy machine's core for that load, with a flat profile. So 0.4 needs crews, or admission and dealing that see a team as one worker.

For the fast series, opening volumes and taking frames are a quarter, audits with third copies a quarter, and results and orders a sixth.
With a reader for each volume, a second series, other scans and a killed store, the one run at full size ended when one of those scans was refused for lack of stores. The benchmark now counts such refusals.
A smaller run on four busy cores had 50 volumes of 8 rows a second for 100 s, beside 10 of a second series and a scan every 5 s. Tails were 1.4 s at p99 and reads 0.55 s. The last tail over 2 s came 8 s after the kill, against 5.
