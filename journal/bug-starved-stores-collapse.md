# Stores that were short of CPU collapsed into resends

Found by `python -m checker overload --scarce stores`, in which three stores share 0.15 of a core. **It is mended only in part.**

**How it showed.** Nine scans of 303 small frames were accepted together. In the next 380 s, 6 new frames were acknowledged, and 12,900 requests got no answer within their 2 s.

**Cause.** The gate began frames that had waited for most of those 2 s, so they were saved after their senders had left. Each came again, and one slot that had a record
made its commit split in halves, down to single frames. Commits were outside the window, so they piled up and took 1 to 4 s.

**Fix.** A group that hangs up in the queue has shown its patience. For 10 s, its frames that have used half of it are refused when their turn comes, and the others keep their turn
through the commit. Other groups, and senders that wait, see no change. A commit that fails reads all its slots once, and writes the rest.

| New frames acknowledged a second, nine scans, no readers | |
|---|---|
| Before | 0 to 2 |
| Refusing stale frames, and the cheaper commit | 3 to 4 |
| The same with a least window of 64 kB in place of 256 | 5 to 14 |
| With turns kept through the commit (**chosen**) | 21 |
| Both | 21 |

Each is a run or two of a minute, on a machine with a load of 80 to 150. The smaller window was left out, since it touches every store that meets a stall.
The chosen row was timed with every turn kept, whatever the patience. In the checker's run, the nine scans were then saved in about 70 s.

**Left.** The run still does not end. Its rush adds 20 reads a second, which no gate holds back, and a dozen more scans. Under one new frame a second is then acknowledged.
Putting readers behind frames would let one group's frames shut out all reading, so it needs shares.

`python -m benchmarks.shift --seed 22 --scarce store-cpu --load 2` also still collapses. Side by side on a busy machine, 0.7.0 published no slice and this code 82,
with over 99% of the frames' bytes sent in vain. So the one good run of 0.6.0 did not show a cure. About 12,000 connections were open to stores with under one core in all,
and a profile showed mostly accepting and answering. Its senders try again 50 ms after each 503. Bounding the rate of refusals was not tried.

**Tests.** `test_no_frame_is_begun_that_its_sender_is_about_to_give_up`, and `test_resent_frames_cost_a_batch_two_more_calls_however_many_they_are`.

## Eight scans that each get an eighth

This stays open, and nothing was built for it. In its test 64 connections have 4 MB under way, so a frame takes 42 ms and nothing waits at the gate. The first scan's
8 connections can get more only if the others are held back until its frames take less than that. [store-overload](store-overload.md) tried 120 ms, and lost throughput
to delays that had nothing to do with load. Its rule for a scan that is behind did nothing at so little under way. The sender can have more by using more connections.
