# Judging the cluster once, on the leader

In a real browser the operator's page stayed green with a standby, a ledger member or a worker dead. The page made its own
judgement from `GET /v1/cluster`, which knew nothing of the first two and forgot the third after two minutes. Commands and
Prometheus rules each made another. Now one function judges, and all of them show its answer.

Figures are from 12 shared cores at a load of 70 to 100. Costs are CPU time, the least and most of five runs.

## Who is missing

| Option | Verdict |
|---|---|
| Standbys and members report to the leader | Nobody would know anything just when no coordinator leads. Not built |
| Ask them on each request | A paused node would hold every answer for its timeout, and a scrape cannot wait. Not built |
| Each second, every coordinator asks the members, and the leader its standbys (chosen) | At most a few small calls. A standby can say why nobody leads |

A standby counts only if the ledger answers it, and a member only if it votes. The margin follows etcd's list of voters and not the
configuration, since a member that stays away loses its vote.

Workers are in no file, so their names go in the ledger. A clean stop was first to count as retiring. But a batch system's
pre-emption and a machine's shutdown are clean stops too, and the page would have stayed green with half the workers.
Draining was the next candidate, but its mark outlasts a repair, and the worker would come back and do nothing.

The first version took a store's heartbeat for its health. A store whose disk refused every write still sends those, so it
now reports its latest complaint. That shows only once it is given something to write.

With one client streaming scans and checking their bytes, and 3 workers, 3 stores, 3 members and 2 coordinators (one run):

| Seconds until the verdict names it | Worker | Store | Member | Standby |
|---|---|---|---|---|
| Killed | 2.4 | 0.9 | 0.3 | 1.0 |
| Paused | 2.4 | 1.0 | 3.0 | 2.9 |

None of 172 verdicts before the faults had a false alarm. A new leader says `taking_over` for 2.5 s, since it would otherwise
call every worker dead, or all well.

## What it costs with 1,000 workers

| | CPU | Answer |
|---|---|---|
| `GET /v1/cluster`, with the verdict | 4.4 to 6.3 ms | 176 kB |
| The verdict alone | 0.6 to 0.9 ms | 0.4 kB |

So the line above every view has its own request. Nothing is judged in the tick. The names take 1.7 kB in the ledger.

## A storm of refusals

One key for each refusal would have needed a write and a deletion each. They are one compressed value, of 1.5 kB for 200 like
refusals, written at once after a quiet second and otherwise once a second. Noting one takes 35 to 48 µs.

The guess was that this settled it. It did not: every answer waits for a fenced write, so the storm drove those.

| 16 senders for 4 s, SQLite, three runs | Refusals a second | The leader's writes a second |
|---|---|---|
| Idle | 0 | 4.8 |
| Each answer leaves as soon as it can | 213 to 259 | 46 to 54 |
| In a burst, answers leave together every 0.1 s (chosen) | 153 to 161 | 16 to 19 |

A lone refusal is not delayed. Answering under the [read lease](read-lease.md) would need no write, but would rest a "no" on clocks,
and was not built. Looking up each new name is still a read of the ledger.

Only a 429 colours the verdict. A 409 or 422 is the sender's fault, and one typing error would have kept it yellow for an hour.

## A picture for a scan that has stopped

Its workers have dropped their sums. Starting a one-row re-run whenever the page is opened would have made a scan for each look.
So the page shows the last projection, and a button starts that re-run.

## Firefox

Playwright's own Firefox is a download from outside the registries. Its `moz-firefox` channel drives Debian's, through WebDriver BiDi,
so one set of tests serves both browsers. 1.63 and 1.64 work with ESR 153, while 1.65 sends a command that it lacks.
Its `fill` appends to a number field there. That made a re-run keep its tolerance, and the wrong bytes were first blamed on the engine.
The page itself needed no change.

## How soon slowness shows

`python -m tests.system.measure_slowness` throttles real disks and links. The aim is 30 s. These are single runs on three crowded cores.

| Seconds until health names it | Idle | With scans |
|---|---|---|
| All ledger disks at 40 writes a second | 17 | 19 |
| One of them | 13 | 14 |
| A store's link at 20 Mbit/s | 24 | 23 |
| A store's disk at 10 writes a second, by the quicker of two trial writes, which are 5 s apart in a busy store | Not in 60 | 48 |
| The same, by the median of three, which are 1 s apart once one is slow | Not run | 24, 29, 17 |

An idle store makes one small write a second, so it probably never meets such a cap.

## Ephemeral workers

Batch jobs end all the time, and each left a warning until somebody retired it. Leaving them off the roster would have let a new leader lease rows before they had said what they hold.
So they are listed under a key of their own while they run, and dropped within a second of their silence. Nothing can tell how many there should be, so the operator says that in `least_workers`.
