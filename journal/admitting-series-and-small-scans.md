# Admitting series, small scans and full turns

## A series

A scan's slices return after its last frame, but a series' volumes return all along. So the fluid forecast passes volumes through the stages as their frames come, and its tail is the longest wait of any, plus one volume's time alone.
The wait at the end would not do: an earlier scan can hold a series up in its first minute only. A bound on the load would not either, since a short series may well outrun the workers and still meet its deadline.
The stride in a refusal comes from bisecting that same forecast, to a tenth.

### One that was accepted and ran late

Frames of 500 x 1,000 at 1 kHz were accepted on 32 cores, and fell far behind. With 48 of those rows on four cores, the forecast was set beside what the nodes used:

| Cores | Forecast | Used |
|---|---|---|
| Workers | 1.7 of 4 | 2.1, while falling behind |
| Stores | 0.5 of 3 | 0.9 |
| Ledger and coordinators | | 0.9 |

So admission had counted on seven cores of a machine with four. Each node now names the set of cores that it runs on. For a series, stores' work on the workers' cores counts as computing, and such a machine loses one core to the other roles.
The stores' bytes count twice as much as they did, as was measured. And since an error in a rate grows with a series' length, its CPU time counts 1.5 times in the unlucky forecast. The price is that long series can fill only two thirds of the workers.

I first added a stride's saving to its volume's computing. That refused sparse series, and offered no stride for a short deadline. Saving now only slows the volumes.
These are single runs of 20 s on four busy cores, near the least stride that was accepted:

| Frames | Deadline, s | Stride | Worst tail, s |
|---|---|---|---|
| 64 x 128 at 2 kHz, by that first rule | 60 | 26 | 31.4 |
| The same, by the second | 6 | 93 | 0.9 |
| 48 x 1,000 at 1 kHz | 6 | 900 | **6.2** |
| The same, once the sender was counted too, at half of the saving | 6 | 1,114 | 4.5 |

Weighed and not built: shared cores as a supply of their own, for all scans. The forecast serves earlier scans first, so a backlog of computing would seem to stop later scans' frames, which the kernel does not let it do.
Learning a series' cost from its own volumes would come too late for the series itself.

## A small scan behind a large one

Half a second of work waited 37 s. Making the large scan *patient*, as re-runs are, would let every live scan pass it up to its deadline. So it only gets a new number in the queue, and a budget of 1.5 s by the forecast, which includes any sums that it must make again.
The budget is in memory, so a new leader takes that of any scan which was moved to be spent. Only scans with four times the work are passed, or a rush of equal scans would shuffle itself.
In one run on three capped workers of a busy machine, half a second of work had a tail of 0.6 s, and the large scan's went from 16.1 to 17.5 s.
In another, four scans of 0.35 s came 2.5 s apart. Two were final in 1.0 and 0.8 s, and the large one's tail went from 17.0 to 17.7 s. The other two waited for it, since each was charged as if a worker were lost. They are now charged what they will take.

`python -m benchmarks.small_scans --gups 0.25` now repeats that. The four were final in 0.71, 0.66, 0.69 and 0.66 s, and the large one's tail went from 16.2 to 17.8 s, in one run on a busy machine.
A fifth would wait, since the large scan's promise comes first.

A live scan at the end of the queue keeps a small one behind the large one too. I let small scans pass those, within the same budget, and undid it: a scan that is sending is promised its place, and one with a long deadline had no budget at all.
Moving the live one forward as well was not built. It would hold memory that the large one needs, for as long as its detector takes.

## Lending memory stays

Sectors were meant to end it. But narrow scans, `tolerance` 0 and golden angles have no sectors, and any row may need the exact pass, so a task still reserves a whole grid.
Without lending, a slow detector would keep every other scan out, which breaks `fitting_work_accepted`.

A series counted as two volumes' sums for its whole length, and lent none. So a slow one that used a quarter of the memory kept every other scan out.
It now counts the volumes that overlap, and the finishing one for its share of the time. It lends until its next volume is due.

## Room for sectors

Room is reserved for slices as pixels, and sectors take up to 1.5 times that, or 3 for a full turn without its centre. Early parts stopped when only reserved room was left. But a worker that had
once had a window could still close every row in sectors, and a later scan could be promised the same room.

| Option | Outcome |
|---|---|
| Reserve for sectors at admission | Not built. It refuses a long series for room that is only ever a convenience |
| Have the worker ask again for each row | Not built. Its orders are old by then, and a row that is half sent is cheapest to finish |
| **Keep the surplus for a scan or volume before its first window, and never take it back** | Chosen. Without the room, it returns pixels |

## Advice in a refusal

A series that was refused for disk speed got no stride because none fitted: its frames alone were too much. It is now told a rate. Strides, rates, centre guesses and widths are all tried against the same forecasts and room before they are named.

## A full turn without a centre

A centred one and a half acquisition are declared in the same words, and the second has four times the pixels. If only the first fits, no answer is right for both: accepting risks a deadline, and refusing turns away work that fits.
The deadline wins. But the wide case is now only one kind of bad luck, and not added to a lost machine. And `center_guess` settles it, as the refusal says.
That advice was false in two cases. A guess counted only for scans in sectors, and it never settles a lack of room, which `slice_width` does. Both are mended.
What is left is a limit of the inputs: `test_a_full_turn_that_fits_only_if_it_is_centred_is_told_how_to_say_that` has twins that are declared alike, of which one fits and one does not.

## A scan with phase retrieval behind another

It was cut into tasks as low as the free memory allowed, down to one row with 36 rows of margins, and the link carried its frames many times. Tasks with margins are now planned for the memory that will be free by their last frame,
and a worker takes one only when it has room for three quarters of that height. Its tail was then 34 s in two runs, against a deadline of 60. With sectors alone it was 37 and 38 s. It still fetches its frames about three times, for lack of memory.

## The overload checks

`overload --scarce memory` keeps every promise on four cores that it has to itself. Three checks that shared those cores all failed, mostly for refusals that named `stores`.
Their stores then got 0.13 of a core each, so the check's premise was false.

`compute` and `disk` passed too. `link` at first never refused its rush, which is sized by a timed batch. The link had idled between that batch's scans, since a window opened only by reports that were as old as a window is long.
Allowing for their age took a scan in the rush from 1.2 to about 1.07 s, and the check then passed. It was run once after that change.

`--scarce stores` still breaks `earlier_scans_undelayed`, and nothing else. It compares three scans of 8 s with their twins in a rush, and so needs 114 frames a second from 0.15 of a core.

| Three stores on 0.15 of a core | Frames a second |
|---|---|
| One scan, on a busy machine | 17 to 28 |
| Three at once | 35 |
| Three at once, on a quiet machine | 50 |

Admission takes only one of the three, since their detectors would have to hold frames for 10 to 18 s. Its twin then took 7.7 s longer beside the readers, while the same scan alone took anything from 10.8 to 17.7 s.
Eight connections spread over three stores give batches of two frames, and over half of the CPU goes to what a batch costs however small it is. The rest is flat Python with cold caches.

| Weighed | Why not |
|---|---|
| List one store for such a scan, for batches of eight | It would nearly double the rate, but a plain client would have no other store to turn to |
| Gather for longer | Batches could reach only 3.5 frames, for a quarter more, and a sender with one connection would lose |
| Accept all three, since they meet their deadlines | They would delay each other, and runs of 20 to 40 s differ by more than the 2 s that are allowed |
