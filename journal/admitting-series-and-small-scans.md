# Admitting series, small scans and full turns

## A series

A scan's slices return after its last frame, but a series' volumes return all along. So the fluid forecast passes volumes through the stages as their frames come, and its tail is the longest wait of any, plus one volume's time alone.
The wait at the end would not do: an earlier scan can hold a series up in its first minute only. A bound on the load would not either, since a short series may well outrun the workers and still meet its deadline.
The stride in a refusal comes from bisecting that same forecast, to a tenth.

## A small scan behind a large one

Half a second of work waited 37 s. Making the large scan *patient*, as re-runs are, would let every live scan pass it up to its deadline. So it only gets a new number in the queue, and a budget of 1.5 s by the forecast, which includes any sums that it must make again.
The budget is in memory, so a new leader takes that of any scan which was moved to be spent. Only scans with four times the work are passed, or a rush of equal scans would shuffle itself.
In one run on three capped workers of a busy machine, half a second of work had a tail of 0.6 s, and the large scan's went from 16.1 to 17.5 s.

## Lending memory stays

Sectors were meant to end it. But narrow scans, `tolerance` 0 and golden angles have no sectors, and any row may need the exact pass, so a task still reserves a whole grid.
Without lending, a slow detector would keep every other scan out, which breaks `fitting_work_accepted`.

## A full turn without a centre

A centred one and a half acquisition are declared in the same words, and the second has four times the pixels. If only the first fits, no answer is right for both: accepting risks a deadline, and refusing turns away work that fits.
The deadline wins. But the wide case is now only one kind of bad luck, and not added to a lost machine. And `center_guess` settles it, as the refusal says.

## A scan with phase retrieval behind another

It was cut into tasks as low as the free memory allowed, down to one row with 36 rows of margins, and the link carried its frames many times. Tasks with margins are now planned for the memory that will be free by their last frame,
and a worker takes one only when it has room for three quarters of that height. Its tail was then 34 s in two runs, against a deadline of 60. With sectors alone it was 37 and 38 s. It still fetches its frames about three times, for lack of memory.

## The overload checks

On four cores of a busy machine, `overload` kept every promise for `compute`, `link` and `disk`. For `memory` it broke `fitting_work_accepted` once, at a load of 130: a scan was refused for `stores` with 27 s of work left.
An earlier pair of runs shared those cores with a long day. `link` then had tails of up to 66 s and a refusal of 1.14 s, and `disk` had part of its first batch refused for `stores`.
