# Sectors at full size

## The question

On one machine of 32 cores, an eighth of the Kestrel scan behind an eighth of the link has a tail of 1.1 s when plain, and 2.3 s when ordinary.
That machine cannot run the whole scan as 64 workers would: it needs about 1,000 core-seconds in 30 s there, so its tail only shows the lack of cores.

**Do those tails hold with 64 workers on machines of their own, and if not, which step grows?** Three things exist only at that size: every worker fetches the last frames from many stores,
one worker's centre has to reach 63 others, and the slowest of 64 unequal machines sets the tail.

The layout is that of [the manual](../docs/performance.md#method), since the targets are stated for it. A few runs are enough to see which step is long. The comparison in turn with 0.8.0 waits until the tuning is done.

## The answer: they do not hold

These are single runs of ebd5ab56, on machines with AVX-512. Every slice was right.

| Seconds | Tail | First look | Acknowledgements: median; p99; most | From due to saved, the last frame | GB returned after it was due |
|---|---|---|---|---|---|
| Plain | 5.0 | 2.5 | 0.9; 3.0; 4.3 | 1.4 | 3.6 of 13.1 |
| Ordinary | 4.2 | 3.2 | 0.6; 2.0; 3.2 | 1.5 | 2.8 of 12.6 |

The re-run took 22.1 s. The plain scan took 852 core-seconds: workers 466, stores 326, the ledger 41 and coordinators 20. No machine's cores were full.

None of my three suspects was the main cause. **It is the slowest frame.** Workers add in order, so each frame that straggled stopped all 64 of them, for up to 1.5 s.
In the plain scan's last 2.5 s the link carried 0.3 GB/s back, and a quarter of all sectors crossed after the end. One machine never showed this, since its links are equal and have no limit.

- The same stops made sound workers look late. The plain scan got 64 backups, and 11.8% of its updates were repeated.
- The centre was found 0.7 s after the last frame was saved, and the slices took 2.0 s more.
- etcd used 1.2 cores for 100 frames a second.

## The next question

Stragglers can be imitated on one machine with capped links, but only by guessing how these machines' links behave. **Do the changes that work on such an imitation shorten the real tail?** That takes the same two runs again.

They do. These are single runs of adee58ed, on other machines of the same kind. The changes were [a spread of frames past slow stores](slow-stores.md), smaller sectors and fewer backups. These runs cannot tell their gains apart.

| Seconds after the last frame was due | All frames saved | Added, on the median worker | Stored: the median worker; the last | Tail | First look | Acknowledgements: median; p99 |
|---|---|---|---|---|---|---|
| Plain | 1.0 | 1.1 | 1.9; 2.3 | 2.4 | 1.6 | 0.4; 1.2 |
| Ordinary | 0.6 | 1.1 | 2.2; 3.3 | 3.5 | 2.0 | 0.3; 0.9 |

The re-run took 19.5 s, and no row was repeated. The plain scan took 804 core-seconds. The slowest machine now sets the ordinary scan's tail, with its closing work.
The awaited slice reached its reader 0.4 s after it was stored. One task of the re-run failed on a request for no frames, and was done again.

## Faults and other kinds of scan

On one machine, with an eighth of the scan, a fault at the last frame gives tails of 2.7 to 3.8 s, and full turns, phase retrieval, interlaced passes and few angles give 2.0 to 5.9 s.
The plain scan showed that such figures do not carry over, since the slowest of many unequal machines sets the tail. **Do those kinds and faults keep their targets on 64 workers, and if not, which hop is long?**
That takes one run of each in the same layout, and one of Dask beside them.

These are single runs of 7c4e5f63. Every slice was right. Dask was left for later, since its experiment no longer ran.

| Ordinary, with | Tail, s | What was long |
|---|---|---|
| No fault | 3.2 | Saving the last frame took 0.7 s, and the slowest machine closed its slices 1 s after the median one |
| A worker killed; ten times slower | 4.1; 4.1 | |
| The leader paused | 4.3 | |
| A store paused | 8.0 | Rows whose parts lay on it waited for it. So did the worker that backed them up and inherited those parts |
| Four interlaced passes | 10.6 | Sectors can leave only in the last pass, which is shorter than their time on the link |
| Phase retrieval | 15.3 | 45 GB were fetched, over a link that carries 30 GB in the scan's time |

**Phase retrieval got too many workers.** Its closing is dear in the model, and the plan allows four times that, so it took 57 tasks of 36 rows. With their 40 rows of margins those need 34 GB.
The full link then made workers look late, and 69 backups fetched 11 GB more. The scaled run had not shown it, because eight workers leave the plan little choice.
Now a live scan with margins gets no more tasks than are best with no allowance for slow workers, but with the allowance for a slow link. That gives 38 tasks of 54 rows, or 28 GB.
Keeping the old slack of one second gave 43 tasks, which would have filled 98% of the link.

## The release

The manual's headline figures are for this layout, and one machine has twice given the wrong answer for it. **What are the release's tails on 64 workers, in turn with 0.8.0, and did the changes above mend the long ones?**
That takes three turns for the plain and the ordinary scan, and one run for each other kind and fault, for Dask, and for [the quarter of 10 GB/s](ten-gigabytes.md).

[The figures of 0.9.0](earlier-figures.md#the-kestrel-scan-on-64-workers-with-090) have the answers. The ordinary scan and every fault meet their targets.

| Tail, s | 7c4e5f63 | 0cba8444 | The change that was aimed at it |
|---|---|---|---|
| Phase retrieval | 15.3 | 6.6 | Fewer, taller tasks. 26 GB were fetched in place of 45, and there were 18 backups in place of 69 |
| A store paused | 8.0 | 3.9 | The store that replaces it is filled over eight connections |
| Four interlaced passes | 10.6 | 9.5 | Windows that follow what each worker has left. The median worker got later, from 6.9 to 8.3 s |
| Ordinary | 3.2 | 2.5 to 2.9 | Several |

Those are single runs on different machines, with many changes between them, so only the first two gains are clear.

- The plain scan's worst run, 3.1 s, had one worker whose last slices took 1.4 s to be stored. The cause is unknown.
- First look cannot reach 0.7 s while the last frame takes 0.6 s to be saved. In the mean a frame's body took 70 ms, its copies 120 and its record 150 to 190.
  Under Dask, which returns nothing during the scan, those were 60, 90 and 100, and the last frame was saved after 0.25 s.
- The re-run took 21.1 s. It fetched 17.9 GB, which alone takes the link 17.9 s.
