# Getting parts to the stores

## The problem

[Sectors](sectors.md) make about 20,000 parts of a Kestrel scan, where layers made 4,000. Each part cost a request and a sync on each of two stores, one after the other, and a last part cost two syncs.
A store forgot its drafts at a restart, and refused a repeat. With layers that lost one estimate. With sectors it would lose up to 30 s of the link.

## What was chosen

| Question | Choice | What lost, and why |
|---|---|---|
| Batches | The parts of up to 64 rows are one request, one call into C and one sync. The second copy is written beside the first | A write for each draft from Python takes the interpreter's lock back each time |
| Repeats | Every block names the digest before it. So a store splits a part into its smallest pieces, and appends those that it lacks | Numbers for parts cannot tell two workers' different sectors apart |
| Restarts | A file of notes for each scan, which is not synced. The pack confirms each room, and the bytes are checked at their next use | Notes inside the room need a second write for each draft, and leave stray bytes behind the slice |
| A store that lags | It answers with the last digest that it has, and the other sends the rest. A first store that lags passes the request on | Sending the joined slice at the end puts all of the copying into the tail |
| Giving up | A slice goes whole once both stores have refused or are down | Layers also gave up after a delay. That sends a slow store many times the bytes |
| Disk space | The leader grants early windows only while the tier has room beyond its reservations | A tenth of the free space would need 65 GB free on each of four stores for one Kestrel scan |

The options that lost were judged on paper, and the gain of batches by themselves was not timed. After a loss of power the notes may be old, and the drafts then go back to an earlier part.

## Where the tail goes

The scan has 160 rows, 640 columns and 900 angles, and takes 30 s. Six workers of one core are capped so that it takes 64% of their time, behind 7.3 MB/s.
The whole cluster ran on four cores of a busy machine, and each figure is from one run. A plain scan's tail was 1.6 s, and an ordinary one's 3.6 s. Layers gave 4.5 and 23 s on a quiet machine.

| Seconds after an ordinary scan's last frame | What happens |
|---|---|
| To 0.5 | The last frames are fetched and added |
| 0.1 to 1.9 | The centre search fetches 11 MB, and takes 0.55 s of CPU. Meanwhile the last two sectors, of 21 and 60 kB a row, fill the way back |
| 1.9 to 3.2 | Late corrections take 0.27 s for each bundle of rows |
| 2.3 to 3.5 | The last parts cross, with 44 kB a row |

So 20 MB still cross after the last frame, which is 2.8 s of this link. That sets the tail, and the hops do not. Cheaper late corrections then gave 3.1 s.

With phase retrieval the way out is the limit. Each share has margins of 15 rows, and these frames pack to 0.82. The planner doubled the computing for safety, and so chose five shares, which need 36 s of the link.
It now adds no share whose margins would lengthen the likely tail by over a second. Four shares took the tail from 12.0 to 9.5 s. They still need 32 s of the link and 29 s of their cores,
and the search takes another 1.5 s of the link. So much less than that needs narrower margins, or frames that pack better.

## What failed

- **Fetching ahead for the centre search.** Its worker was told 10 s early, and fetched the search's bands as their frames came. The search took 1.64 s in place of 1.85, and the tail 3.44 in place of 3.51.
  Of its 80 frames, 36 come in the scan's last second. [A simpler form](last-frame.md) pays behind a quick link.
- **A smaller early window in the last 1.5 s.** Requests for frames wait up to 0.25 s behind parts. But the way back is the limit, and the one run was disturbed by other work, so it showed nothing and was left out.

## A wrong guess

Readers who followed a scan got the early parts of exactly 16 rows, and this looked like a fault of the new drafts. It was older. A store closed its connection after every streamed answer without saying so,
and the next request on each of the client's 16 connections failed. Other reads had hidden this by trying again.

## What is left

- Nothing here has run at full size, or on separate machines.
- Admission still counts all of a scan's slices as crossing after its last frame. That is safe, but its expected tail is too long.
- A reader's place in the list of parts does not carry over to a new leader. It may then get more of a slice at the end.
- One process of each store handles all parts.

## Notes that outlast their pack

The fault run with bad sectors once ended with a store that reported trouble for over a minute. It had restarted with the notes of a scan's drafts, but without that scan's pack, and took the missing file for a fault of its disk.
Drafts only save time, so any error in finding them again now just leaves the row without one.

## A paused store at full size

That gave a tail of 8.0 s, against 5. A backup's rows took 2 s for an early part and 1.8 s for their join. Each time the remaining store had to fill in a third, which is 6 MB a row, in one request after another.
One connection there seems to carry about 20 MB/s. It now uses up to eight connections to each peer, or one for huge slices, which also bounds its memory. The gain was not timed by itself.
Sending such rows whole from the worker would be as quick there. But with four stores half of all rows would then cross the shared link again.
