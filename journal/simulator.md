# The whole cluster in one process

## The problem

Every batch of outside tests found about 45 bugs, half of them in the newest fixes. A fault run on real processes takes two to five minutes on three or
four cores, and its seed does not fix the order of events. About 1,000 tests wait on real clocks, and two that failed by chance held up a release.

## Where to cut

| Option | What it needs | Outcome |
|---|---|---|
| Pass a transport, a disk, threads and chance into every node | An estimated 2,500 lines, in 39 files with threads and 40 with chance. Every later change must keep to it | Not built. The code that it replaces, such as wires, pools and thread pools, would go untested |
| One asyncio loop for all nodes, with a context variable for the current node, and threads' work run in place | A seam wherever code goes round the loop | Not built. Work in place cannot wait half way, as for a sync, a lock or another pool's future. The leader's pulse runs a second loop in a thread. And a loop that blocks on its disk would not show |
| Real threads that pass a baton | No new library | Not built. Each switch goes through the kernel, there are about 2,000 in a simulated second, and a killed node's threads would have to be parked for ever |
| **Stand in for the operating system, with a greenlet for each thread** | Two seams in `src/`, of 20 lines: the ledger node takes its back end, and the viewing process is forked in a method of its own | Chosen. The first run finished a scan |

So the simulator replaces `time`, `random`, `os.urandom`, `threading`, `queue.SimpleQueue`, `socket` and the calls to disks, before slicefarm is imported.
Each process has its own loop, and aiohttp, the wires, `Threads` and `ThreadPoolExecutor` run as they are. Production code pays nothing, and cannot tell.
`checker/sim/stand_ins.py` lists what else is replaced: two native calls, readings of `/proc`, the engine's speed, and a fork. It raises if one of those names goes.

- **A death** is a greenlet that is never run again. The kernel closes its sockets. Nothing unwinds, so no `finally` can reach a disk or the network.
- **Locks belong to a process.** Nodes share their modules here, so a node that died with a module's lock would otherwise stop all others.
- **The loop counts whole milliseconds**, as uvloop does. So a timer can fire early by `time.monotonic`, which asyncio's own never does.
- **TCP doubles its wait after each loss**, and honours `TCP_USER_TIMEOUT`. The nodes' recovery from a cut depends on both.
- **etcd's stand-in** is one dictionary, and a rule for who can reach it. The real node, vetting, merging and client are above it. It passes `tests/ledger/test_contract.py`.
  It notices cuts and pauses, but not slow links or disks. etcd's launcher and salvage stay with the tests on real processes.

## Making a seed repeat

The digest covers every segment on the network, with its time, so the smallest difference shows at once. `python -m checker diverge` prints the first one.

| Source of difference | Remedy |
|---|---|
| Caches and counters that an earlier seed has filled | The simulator imports everything once, and forks for each seed |
| The hashes of strings | It starts its own interpreter, with `PYTHONHASHSEED=0` |
| Sets of objects that are hashed by address, such as connections and tasks | Tasks are numbered. Other classes all hash to 0, so a set's order depends only on its history |
| `hash(None)`, which Python 3.11 takes from its address, and so the hash of any record with such a field | It is set to 3.12's constant through ctypes, before any import. Turning off address randomisation needs a system call that containers often refuse |
| Frozen msgspec structs, whose hash has the address of their class | They are hashed by their fields alone. A rebuild took a set of them in another order in two runs of twelve, after many other seeds had repeated |
| Garbage collection | It is off, but for one pass at the end that shows errors in forgotten tasks. A seed takes about 160 MB |
| Free space, inodes and the order of names in a folder | The disks make them up. Free space was the first difference that `diverge` showed, 0.9 ms into a run |
| **The checkout** | The disks numbered the inodes of the source's own folders while it was imported, so every digest depended on whether `__pycache__` was there. Only a run from a copy of the checkout showed that. The test of repeating now makes one |
| **The processor** | With numpy's AVX2 and AVX-512 code and libm's FMA turned off, three seeds of six had other digests. A seed that passed here could then have failed in CI. The simulator now always turns them off. This was checked only by those switches, on one kind of processor |

The engine's bytes never depend on the processor, so it was a wrong guess that the histories would not.

## Speed

The measure is `checker.sim.smoke:a_minute`: twelve nodes, and 30 scans of 24 frames in a minute. The figures are CPU seconds of a 2.8 GHz Xeon with Python 3.11, built without PGO.
All were taken while two to four times as many programs as cores wanted to run.

| | A minute of scans | Events | An idle minute |
|---|---|---|---|
| asyncio's own turns and timers, and a switch for every turn | 18.5, under a profiler | 152,000 | 3.4 |
| Leaner turns, a switch for every fifth busy turn, and one event for a timeout | 13.0, in the same way | 111,000 | |
| The same, with no profiler, in three seeds | 11.8 to 14.0. With a scan every 5 s in place of every 2 s, 7.3 to 8.7 | | 3.2 to 4.8 |

Three things are done once, or not at all: the engine's fingerprints, the description of the API (6% of a run with faults), and burning a capped worker's time (12%).
The rest is flat. No function has over 3%, and about three quarters are the nodes' own code and libraries. So a quicker kernel, in C, would gain a fifth at most.
Huge pages under `malloc` gained nothing beyond the noise: 12.4 to 13.5 s against 12.0 to 15.9.

An idle cluster of twelve nodes wakes about 900 times a second. Of its CPU, the two coordinators take 41%, the three stores 22%, the ledger nodes 17% and the four workers 13%.
The largest single costs are answering nodes' calls (9%) and the leader's `time_passed` (7%). Under small scans, scrubbing takes 6% of the whole cluster's CPU, since it reads and checks
every small blob by itself. That is more than writing those blobs takes (4%).

## What the seeds found

That is in [simulator-finds](simulator-finds.md), with the disks and the faults.
