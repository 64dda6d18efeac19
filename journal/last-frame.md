# From an ordinary scan's last frame to its last slice

## The problem

With [sectors](sectors.md) and [parts](parts.md), a scaled ordinary scan had a tail of 3.1 to 3.4 s, and 9 to 12 s with phase retrieval. The targets are 3 and 6.
That scan has 900 angles of 160 x 640 in 30 s. Six workers of one core are capped so that it takes 64% of their time, behind 7.3 MB/s.

Each step of each worker was logged with its start and end. All figures here are single runs on six cores of a machine at a load of 25 to 57.

## What the trace showed

| Loss | Cause | Change |
|---|---|---|
| Workers were 1.4 s behind near the end, so two sectors fell into the tail | They waited up to a second for a whole chunk until 2 s before the end. A busy worker makes that up at a third of real time | The wait is a twelfth of the time to the nearer end of the scan |
| Computing began 1.8 s after the start | The same wait. At 96% of its cores, a worker never made it up | The same |
| A request for frames waited 0.3 s | It queued behind parts | Half the early window in the last 4 s, in smaller parcels |
| The search ended after 1.9 s | It began after the closing flats, and fetched 11 MB in six round trips. Eight threads took 0.74 s over what one does in 0.33 | It needs only the opening flats, and reads five blocks in one round trip if they agree. It ends after 0.8 s |
| With phase retrieval, one worker ended 5.6 s after another | Shares at the detector's edges have one margin, and the others two, but all had the same window | A worker gets up to three windows, by how far it lags behind its team's median |

| After | Ordinary, s | With phase retrieval, s |
|---|---|---|
| Nothing | 3.0 | 8.3, without three rows that took the exact pass |
| The search, the wait near the end and the early window | 2.5 | 7.8 |
| The wait at the start, and windows for those that lag | | 6.2 |
| Chunks of 6 frames in place of 16, where a band is tall and the window small | | 5.8 |

The changes in one row were not timed apart. By itself the search's CPU fell from 0.33 to 0.08 s, and for the Kestrel scan from 0.60 to 0.17. Its centres moved by 0.01 columns.

## The floor

An ordinary row still has 102 kB to return after its last frame, which is 2.2 s of that link. Most of it is the strip of cells that the first and the last rays both reach. That share shrinks with the width.

With phase retrieval, four shares with their margins need 33 s of the link for a scan of 30 s. Three shares would need 38 s of their cores, and five 36 s of the link.
When all four ended together, their last parts then queued for 2.3 s. Letting the edge shares end first did not help, since the others then lag further, and their cores never make that up.
A worker that had to lag by three windows before it gained one gave 6.2, 6.6 and, with small chunks, 6.0 s. With one window it was 5.8.

## At the Kestrel scan's width

[The runs at full size](sectors-at-full-size.md) showed sums that lagged the detector by 2 to 4 s, and a way back that carried 0.3 to 0.6 GB/s. `experiments/tracing` followed two workers with 64 of those rows.

| Loss | Cause | Change |
|---|---|---|
| One slow store stopped a worker's fetching | A chunk filled the window until its last store had answered | Frames leave the window as they come. A store that took over twice the usual time is passed over for 5 s, and the last second has its own budget of hedges |
| The way back idled | A part spends more time at two stores than on the link, and the window was halved near the end | Parts set out at the window's rate, and two windows may be under way |
| The search ended after 1.1 s | It began with the last projection, and shared the interpreter with the sums | It begins 3 s early and waits for its frames, on two workers if there are eight. Fetching ahead by a second list of its frames was not needed |
| The last fetch seemed to take 0.16 s | I blamed the link. It was [the report's rows](bugs/engine/closing-flats-held-up-the-report.md), on the event loop | They are fed during the scan |
| A new leader cost 0.8 s more | Its first orders called the search off | A search that has its frames goes on. A silent searcher is replaced after 0.75 s |
| Rows were not closed while their last sector was on its way | The last part needs its base | It counts on that sector, and waits only to be sent |
| With four passes the link idled for 1.6 s | The early window shuts when the sums end, and the first correction took 2.1 s | Sectors use what last parts leave of their window. The tail went from 6.3 to 5.9 s |

The first four together took that scan's tail from 2.1 to 1.7 s, and its first look from 1.65 to 1.2, though the second run also had even shares and twice the rate. They were not timed apart.
With [forks](cores-of-a-worker.md#threads-against-processes) and a quicker engine, [an eighth of the scan](../benchmarks/README.md#the-tail-on-one-machine) went like this on a quiet machine, on its median worker:

| Heard | Fetched | Centre | Added | The awaited slice stored; read | All stored | Tail |
|---|---|---|---|---|---|---|
| 0.04 | 0.10 | 0.16 | 0.35 | 0.56; 0.66 | 1.25 | 1.49 |

These are single runs of ordinary scans, with about 32 rows for each two-core worker, on seven cores of a busy machine. The first four had two workers at 150 frames a second. The faults had three at 200, and came before the forks and the last three changes.

| | Tail, s |
|---|---|
| A full turn; 1,500 angles of 2,448 columns; four passes, each behind 47 MB/s | 2.0; 2.2; 5.9 |
| Phase retrieval with margins of 20 rows, behind 70 MB/s | 3.9 |
| A store killed; paused | 2.2; 2.9 |
| The leader killed; paused | 3.9; 3.5 |
| A worker paused, whose rows two others had to repeat | 5.2 |

## Faults at the end

These have 900 angles of 128 x 640 in 10 s, with four uncapped workers behind 17.5 MB/s. The lost worker held half of the rows, and their frames need 2.9 s of that link.

| Fault, 0.05 s before the last frame | Killed, s | Paused, s |
|---|---|---|
| None | 2.1 | |
| A store | 1.9 | 3.1 |
| The leader, with its ledger member | 3.1 | 3.0 |
| A worker | 5.5 | 5.2 |

In each, 78 or 79 MB were returned, so a successor repeats no saved sector. A worker that was made ten times slower gave 5.3 s.

## Sectors against layers

A plain eighth of the Kestrel scan ran once in layers, on 0.8.0, and once in sectors. The tails were 4.7 and 1.1 s, the first looks both 0.5, and the volume was in hand after 5.2 and 3.3 s.
They took 6% more disk and link than layers, and 44% more than pixels. The workers' CPU fell by a third, but that has the release's other changes in it.
A reader now ends 2.2 s after the tail, and not 0.6 s. It can unpack no sector early, and the rest of that gap was not traced.

**Layers stay for the scans that sectors cannot take.** A half acquisition of 1,200 angles of 64 x 512, behind 8 MB/s, had a tail of 5.4 s with them and 6.8 s without, in one run each.
One of 1,500 angles of 32 x 1024 behind 16 MB/s had 5.3, 5.6 and 5.4 s with them, and 7.2, 7.2 and 7.3 without, in turn (`experiments/no_layers`). 0.8.0 cuts layers for such scans, so they would be a third slower without.

Disk is won back only where a slice goes as pixels: in re-runs, in small scans, and in rows that the link has no time for. A row now begins its parts only while those that have begun are up to date.
With four interlaced passes, 89 MB returned became 82, and the tail 3.2 s in place of 3.5. The engine changed between those two runs too.
Having idle stores repack sectors as pixels was not built, since a store never replaces a sound copy.

## Phase retrieval, again

That scan's tail crept back to 6.5 s. Its frames need 33 s of the link, and 2.2 s of last parts follow the sums, so about 5.3 s is the floor. Its workers are busy for 96% of the time, and never make up a wait.
These are single runs at a load of 60 to 100, each with the changes above it. Runs of one commit differ by 0.3 s or more.

| Loss | Change | Last fetch; tail, s |
|---|---|---|
| | None | 3.9; 7.1, and 4.6; 8.3 |
| The link is shared by store. Requests at one took 1.4 s while others took 0.3, and the sums wait for the oldest | A chunk is shared evenly among its stores, counting what they still owe | 4.3; 7.3 |
| The hedger for the last second had no history, and repeated 1.3% of all frames | It shares what the other has learnt | 3.9; 6.6 |
| The search took 0.55 s of the full link. Lag was counted in bytes, though bands differ | On a slow, busy link the search follows the frames. Lag is counted in frames | 2.9; 5.7 |
| All chunks under way end together | Those with margins are half as large | 2.9; 5.3 |
| Later runs had 6.2 and 6.8 s. A lagging worker's larger window gave it larger chunks, and so no more connections | It sends more requests of the usual size | 2.9; 5.5, and 3.1; 5.7 |
| One edge share kept up with the detector, at the others' cost | A share that is ahead gets down to half a window | 5.4, 5.5 and 5.3 |

Twice as many of the smaller chunks under way gave 5.7 s, since each then took 0.8 s. I worked out staggered ends on paper, and they gain no more than deferring the search.

The ordinary scan had 3.1 to 3.5 s at that load. Once, its searcher was let go because the estimate of the scan's end wavered, and another fetched everything again. The search's last frames also delayed the scan's own by 0.3 s. It now has 2.6 s.

## The first look

At full size, 0.33 to 0.42 s passed from the stored slice to its reader. A frame of the same 6 MB takes about as long to be saved there, so the bytes are the likely cause.
`Client.slice` now fetches its row's early parts while it waits. Each of its waits of 0.5 s names the parts that it has by then. The gain was not timed by itself.
The larger loss there is the last frame, which is saved 0.6 to 1.0 s after it is due. In an ordinary scan the closing flats then take 0.1 to 0.15 s, and the corrections of the row's bundle 0.2 to 0.4 s.
