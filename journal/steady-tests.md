# Tests that do not depend on the machine's load

**The problem.** Two of four full runs of the suite had failed by chance, and about 50 tests had been
[mended one by one](bugs/checks/tests-that-fail-by-chance.md). Most had one of two causes. In one process, a stall ran into a timeout or a hedge.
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

## Counting in a real cluster

**The problem.** CI refused 0.10.0 twice, for one test each time. One read a worker's figures, and one counted copies on the stores' disks.
`tests/delays` then slowed chosen steps in every node, through `sitecustomize`, which makes such races common.

| Cause | How it showed | Now |
|---|---|---|
| A frame whose receipt is late, or whose store is killed, puts a list of winners beside a running scan | `test_silent_stores_…` failed 3 of 3 runs with one write in 20 slowed, and 1 of 3 with only one store's manifests slowed. Each time it waited for an exact count of the running scan's copies | `but_winners` leaves those lists out of the count. Each blob, lists included, must have exactly two copies. 6 of 6 runs passed |
| A hedged write lands after the last audit, and its store reports it 2 s later | `test_a_rerun_leaves_its_sources_manifest_…` found three holders | `Farm.settle` |
| The ledger keeps a spare of a manifest that took over a second to write, until the scan is deleted | A test that made all manifests unreadable waited in vain for the alarm | `Farm.drop_spare_manifests` |
| Figures trail by a report | Found by reading. Most such checks were upper bounds, which passed too easily | `Farm.fresh` waits for two more reports from each node. The second was made after the call began |
| A worker that is late at the declaration rightly gets no rows | With the tier's worker paused for 1.2 s, the other returned all 6.8 MB | The share of rows is checked without processes. A lone worker in the tier must return in 120 s what the link would need over 240 s for. That fails if it is behind the link |

The first guess was the hedged write alone, and mending just that would have left the likelier cause in place. The product is right in all five.
The status gained `heard_s` and `writing_s`, which the leader had already.

| Option for settling | Verdict |
|---|---|
| Count unfinished writes in `audits_pending` | Not built. It needs a new field in the stores' reports, still trails by one, and would make every scan's upkeep look 2 s longer |
| Turn hedges off in tests | Not built. The tests would no longer run the released behaviour |
| Wait until no store has written for 2 s, then for two reports, then for no audit | Kept. It costs about 3 s a call, so tests that only wait for an audit do not use it |

Of 343 tests that look at copies or figures, two failed under slowed writes, manifests and reports, after the others had been mended by reading. They are the second and third rows.

**One was a bug in the product.** A store gave up noting its seal in the archive after 20 tries, even if each had lost to another store.
With 16 at once on a busy disk, 74 of 300 rounds lost a seal until the next use. Only tries that find the file unchanged count now, and none of 300 did.
On tmpfs it never showed.

## Stages side by side

**The problem.** CI took 35 minutes on 32 cores. The fault runs had the machine to themselves for about 12 of them, and the other tests took 20.5 on 12 processes.

| Option | Verdict |
|---|---|
| More fault runs at once, or other tests on their cores at a low priority | Not built. Their limits are in seconds, and cannot be checked for that without many runs on an idle machine |
| Many more processes for the other tests | Not built. Starting a cluster costs 7 s of processor time, mostly in imports, so the stage is bound by cores |
| The other tests begin at once on half of the cores, with 12 processes. Another 12 join on the other half when the timed stages end | Kept, in `tests/stages.py`. The fault runs still go three at a time, may use any core, and have 16 to themselves |

Linux shares a busy core by session, and every node has a session of its own. So all of pytest's processes together got as much as one node:
on crowded cores, collecting the tests took 199 s for 26 s of processor time. Each now has its own session.

## Passes under stress

**The problem.** About every second run of CI failed by chance, each time in another test.
So the tests that start processes were run on 14 cores, with 5 to 16 runnable threads for each. Their files came in a random order.

| Pass | Further stress | Tests | Those with processes | Failed |
|---|---|---|---|---|
| 1 | None for 18 minutes. Then a node was stopped for up to 1.5 s, about every 0.6 s | 7,030 | 2,035 | 3 |
| 2 | `--delays writes,reports,loops`, and tests held up before requests and signals. Later also stops of up to 2 s | 1,541 | 1,541 | 3 |
| 3 | Bursts of writes that take up to 1.8 s, and a random order within files | 519 | 519 | 1 |
| 4 | `--delays news` | 1,448 | 1,448 | 1 |
| 5 | None. It had the tests that were new, or that the first pass had not reached | 37 | 26 | 0 |

The first and third were ended early. None of the failures was the product's.

| What failed | Cause | Now |
|---|---|---|
| Both cases of `test_deliver_completes_a_scan_whose_saved_frames_left_no_trace` in which no sync returns | A frame whose answer takes 1 s is synced, and its file stays until that returns. The state's hanging sync uses up half of that second | That bridge begins no sync of a frame. With every answer 1.5 s late, the old test fails and the new one passes |
| `test_a_file_resumes_a_scan_that_was_handed_over_to_it` | The status named no acquisition yet, so the test's `take_over` did nothing. `send_file` brings the status up to date first | So do this test and its neighbour, and a third waits. `--delays news` fails the old one |
| `test_the_guide_gives_a_cluster_…` outlasted its 300 s, for the second time | Its ten nodes had one session, and so together as much of the busy cores as one other node | Each has its own. Its limits are the same. It then took 264 s, at 16 threads for each core |
| A page had gathered 47 of 60 previews after 30 s | Previews get only a share of the workers' time | It waits for 120 s |
| A coordinator found its port in use | A script from outside the suite had taken it, without the lock of `Ports`. CI runs none of those | Unchanged. But `unused_tcp_port` let go of its port, and now holds it |
| `test_releases_mix_…` | The stress itself: `tests.delays` imports the release's name before the test changes it | Unchanged. It cannot run under that plugin |
| `test_the_tail_counts_a_pause_of_the_ledger_…` | The stress itself: the first version of `news` also moved the frame's time | The plugin keeps that |

Holding back the stores' news alone did not bring back the second failure, since a scan's first status looks in the ledger.
It takes a periodic look just before the frames, so `news` feigns one.

Load alone found little. Both races showed only when steps inside the nodes were slowed.
A pass took over 25 minutes, so most tests ran only two to four times. **A test that fails once in a hundred runs would most likely have been missed.**
The longest upgrades under load took 640 and 771 s of their 900, at about ten threads for each core. Both now start first, which was not timed.
Not tried: a load of syncs on the disk.

## Moving tests whose outcome goes by the clock

`@simulated()` now takes a blocking test of a `Farm` with its body unchanged (`tests/system/simulated_farm.py`). 12 cases of 8 tests moved. Each failed with its feature taken out, and passes on five seeds.

| Test | Cause | Now |
|---|---|---|
| `test_a_successor_sends_only_what_was_not_saved`, which CI met, and its kind | With 5 of 20 sectors saved, a row's rest was 172 kB against 163 kB of pixels, so it rightly went whole if the successor had no time to send more. Pausing the successor showed it. A wrong guess was a saved part that the leader had not heard of: stores take that | Waits for 7. Eight cases are simulated, and the store that fails is one that has parts |
| A standby's connections, an early sketch, a scan's pair of stores | By reading: a takeover after 1.2 s, a preview's wait of 1.5 s, hedges. In the simulator, the last one's bound of a half also passed with no homes | Simulated. That bound is 0.7 |
| `test_a_half_published_scan_…` | A worker that was paused for 1.6 s at the declaration got no rows | Declares another scan then |
| Two tests in `test_rpc.py`, under `tests.stalls` | `TCP_USER_TIMEOUT` goes by the real clock | It is 60 s in that file |
| Any test in real time | A full garbage collection went through 600,000 objects of the imports, for 0.6 s of processor time | `gc.freeze()` after collection |
| Four more, by reading | 50 tries without a pause, a trailing count, a listener's wait that began before the send, earlier tests' garbage in an RSS | Mended |

Nothing else failed in: 542 tests of bridges with the bridge or pytest stopped for up to 1.5 s (but one: a bridge rightly hangs up if the test's detector stands still for 1 s, which is left), 221 new tests under `tests.delays`, 31 with coordinators stopped for up to 2.2 s, the real etcd's campaign 12 times with its members stopped, and 7,350 runs of the 232 asynchronous tests that draw random numbers.

## A trial of moving system tests in bulk

308 tests of `tests/system` take only fixtures that the simulator has. `@simulated()` was put on each with its body unchanged, and the run was stopped after 379 cases: 217 passed, and 162 failed.
None was moved. Nobody had yet checked that those which pass cover the same lines, or found why the others fail.

## The first full runs of 0.12.0

Two runs of about 11,800 tests had one failure by chance. The others were plain breaks by the fixes, and a timeout of the sanitizers' run, which had taken in the new slow tests.

`test_a_store_that_reports_but_cannot_write_is_not_called_well` put a file in the way of a scan's folder on `store-0`. Two of three stores now have that folder from the scan's acceptance.
It now obstructs a store that lacks it, and expects that one's name. It passed 20 times on busy cores. Nobody else has read that change.
Every other test that touches a store's folders was searched for. Those on backups, trials, drains, retention and rebuilds passed three more times, and about 120 new tests five more.
