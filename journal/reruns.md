# How re-runs, found centres and reuse fit the coordinator

Users reconstruct one set of frames several times, often do not know the centre, and reuse flats. The coordinator knew
one recipe for each scan, fixed at acceptance. These choices were made on paper; the figures are with [those of the interfaces](earlier-figures.md#the-three-interfaces).

## A re-run is a scan

| Option | Cost |
|---|---|
| Reconstructions inside a scan, at `S/reconstructions/NAME/...` | Every path, record key, lease, audit and client method needs a second name |
| A new scan with copies of the frames | 34 GB more on the stores for each Kestrel re-run, and the time to copy it |
| **A new scan that points at the original's frames (kept)** | The original must outlive the running re-run |

Publishing once, reading, exporting, cancelling and archiving then needed nothing new. The engine sees ordinary settings
with fewer rows or angles, so "the same bytes as a scan that was sent that way" is true by construction, and is what the
tests assert. A sweep is a re-run whose rows are centres.

The re-run follows the original's frame feed and does not copy its records, since repair moves copies meanwhile. Its slices
count from 0. Keeping the detector's row numbers would have taught every reader that a scan's rows may start anywhere.

## Reuse copies

Pointing at an earlier scan's flats would have tied the new scan to it for ever, since a later re-run needs them too.
Thirty frames are 1% of a scan, so the client reads them and sends them again. The coordinator knows nothing of it.

## One worker searches

No pixel may pass through the coordinator. Letting every worker estimate from the rows that it has staged would have saved
a fetch of 40 MB, but a worker with many rows cannot stage every angle, and the answer would have depended on the dealing.
One worker runs the same function as `slicefarm reconstruct`, and a second is asked after 3 s.

Orders to workers are not held back for the ledger, as answers to clients are. A centre that leaked in an order and was
then lost in a takeover would have made honest results look wrong, and set their workers aside. So recording a centre and
telling workers are two events, with a settled write between them.

A scan that waits for its centre stages its first chunks like any other. Counting those as "about to be computed" would have
kept later scans from fetching at all once the staging memory was full.

## One look for frames

A sample of missing frames every 0.5 s and a read of all records behind each status did the same job. One look now serves
both: the missing keys if they are 64 or fewer, and else the scan's records every 1.5 s. A second key for each frame, which
the coordinator would delete once seen, would be cheaper to read, but doubles the ledger's writes on the frame path.

## Another scan's flats are pointed at, in a re-run

A re-run has no frames of its own, so it cannot copy them as a new scan does. Giving it some would have made a third kind of scan, which
ingests and borrows. It has a second source instead, and whatever held, loaded or recalled the original now loops over both. Workers
follow both feeds with one cursor, of 32 bits for each, so their messages are as they were.

A centre that was searched for with wrong angles is wrong too, so other angles or flats start the search again. A given centre stays.

## Sweeps of other settings

Centres share a row's corrected lines, and so one sum holds them all. Any other setting may change those lines, so each value gets an
ordinary sum, and they share only the fetch. That gives the bytes of a whole reconstruction by construction. The band has the widest
value's margins. Each sum keeps its own copy of the band's flats until its first projection, and admission counts the phase filter only
once, which is why the limit is 50 values and not 1,000.

A scan's size was first a field of its status. The stored statuses of earlier releases lack it, and it changed whenever a header was
saved again, which the upgrade tests caught. It is now beside the statuses in a list, straight from the headers.
