# Tests that do not depend on the machine's load

**The problem.** Two of four full runs of the suite had failed by chance, and about 50 tests had been
[mended one by one](bug-tests-that-fail-by-chance.md). Most had one of two causes. In one process, a stall ran into a timeout or a hedge.
In a cluster, a probe measured the neighbours' load, and admission then refused an ordinary scan.

## Virtual time

| Option | Verdict |
|---|---|
| A fixture that a test asks for, as in 0.8.0 | Twelve files used it or its twin for hedges, each after a failure. It counted the time spent waiting for a thread, so a slow `fsync` still fired hedges |
| A loop that jumps to its next timer | Not built. These tests use real sockets, threads and disks, so a jump would pass a timeout while the answer is on its way |
| A clock that moves only while every thread sleeps | Kept, for every asynchronous test |

`tests/clocks.py` reads the threads' states from `/proc`. One that runs, waits for a core or waits for a disk slows the clock to a fiftieth.
One that waits for an event, as a stand-in for a hung disk does, lets it run. A test that starts a process gets real time from then on,
so the tests that kill and pause real nodes keep their limits as they were.

Of 839 tests in the files with asynchronous tests, one failed under the first version of the clock. A thread's `time.sleep` did not
move the clock by its whole length, and now it does.

| 612 tests of `net`, `store`, `coordinator`, `worker` and `blobs`, one run each | 0.8.0 | Virtual time |
|---|---|---|
| The processes are stopped for 0.1 to 1.5 s, about once a second | None fails | None fails |
| Each test's loop is stopped for 0.3 to 2 s, up to six times (`-p tests.stalls`) | Two fail | None fails |

The first row was a wrong guess: most tests last a few milliseconds, so stops from outside hardly ever hit one. The second shows only a small
gain, since these tests had just been mended by hand. The larger gain is that new tests need no such care.

## Stated capacities

`capacities` in the configuration fixes the link, the disks, the stores' cores and the workers' speed, and turns the probes off. Functional
clusters have it by default. All 813 tests of `system`, `access`, `web`, `upgrade`, `export` and `detector` passed with it at a load average
of about 60 on 32 cores. Only the three tests of the probes needed measured ones. The checker's fault runs, the demo, the tutorial and the tests of
the `up` command still measure.

Patching the meters from the tests, through `sitecustomize`, would have kept this out of the product. But the nodes would then differ from the
released programs, and people who test a detector's software on a shared machine have the same need.

## The quick tier

`make quick` skips a test at the moment when it starts a process, so there is no list to keep. That cannot stop a test whose thread starts the
process, so those are marked `slow`, with the seven longest simulations and comparisons.
