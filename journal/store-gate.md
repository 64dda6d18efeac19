# Turns before bodies

This replaces the rules in [store-overload](store-overload.md), and keeps its window.

## Problem

Under overload, waiting made more work. A frame was refused only after its body had crossed, and the client took a held frame for a
slow store and sent it to another. The gate had grown four special cases. It put an earlier scan's slices before a live scan's
frames, and took every projection for late once a scan had flats.

## What replaced it

| Question | Options | Choice |
|---|---|---|
| Order | Ratios by rank; one key | One key, (class, rank). An earlier scan's slices keep a quarter of the window, or later scans' frames could starve them |
| Whose bytes fill the window | All; those of the same or a more urgent class | The second. Otherwise a frame waits for a slice that is crossing a slow link, while the store is idle |
| A slow body | Count it only against its own group; stop counting it | It stops counting after 0.5 s, as do its group's next ones, and queues again once it has come. With a window for each group, a later scan would get the room that an earlier one's arriving bodies leave, so both would get half |
| A slow slice | The same; only if it is silent | Only if it is silent. Otherwise a slow link would make every slice slow, and the window would hold nothing back |
| Waiting or dead? | A longer hedge; a probe beside the request; `102 Processing` | 102, four times a second, on the request's own connection. It replaced the client's hedging. A paused store now costs a frame 1 to 1.25 s, where a hedge took 0.15 s or more |

A body that has crossed is never refused. If it were, a store that is short of CPU would find all bodies slow, let them all in, and refuse them afterwards.

## Figures

Eight scans through the Python client, with 64 frames under way each, onto three stores whose disks take 100 MB/s together. Each is
one run on a busy machine. Frames of 262 kB, at about five times what the disks take:

| | Bytes sent in vain | All saved after | First scan's p99 |
|---|---|---|---|
| 0.5.0 | 56.8% | 18.9 s | 1.0 s |
| `Expect: 100-continue` from 1 MB, or after a refusal | 9.1% | 15.5 s | 0.75 s |
| The same, with a window of 0.12 s in place of 0.25 | 9.5% | 18.0 s | 0.45 s |
| **`Expect` from 128 kB, or after any attempt of over 0.5 s** | 0.0% | 15.5 s | 0.79 s |

Waiting for the first refusal was a wrong guess: by then every sender's first wave has crossed.

With frames of 33 kB, which now share requests, all were saved after 11.4 s against 26.3. One scan of 3,000 frames of 8 kB a second
kept up with a p99 of 0.13 s, where 0.5.0 managed 300 a second. That includes the thinner caller and server.

## Senders that never say `Expect`

Their refused bodies cross all the same, so letting them wait for 20 s looked free. It is not, since they give up after 2 s, and the oldest
waiter is then written just as it is sent again. The shifts are seed 11, one run each on a quiet machine of 32 cores, whose host was busier during the first column's run at 60%.

| | Refused after 1 s | All wait | **Only those wait that came whole** |
|---|---|---|---|
| Three scans of 200 kB frames on a slow disk: all saved after, two runs | | 11.8 and 13.1 s | 9.7 and 9.7 s |
| The same with 60 kB frames | 6.8 and 6.8 s | | 8.0 and 6.7 s |
| The shift with the disk at 200%: bytes in vain; most behind the ideal | 45.8%; 6.4 s | 38.7%; 12.9 s | Not run |
| The shift with compute at 60%: bytes in vain; acknowledgements' p99 | 30.1%; 6.38 s (0.70 s in an earlier run) | 0%; 0.40 s | Not run |

So only a frame that is wholly in memory waits. For larger ones the remedy is `Expect`, in the sender.

## What is left

Order acts only on what waits. In that run of 33 kB frames, and in one of 66 kB, the senders together had less under way than the window, so
nothing waited, and each scan got an eighth. Admission has to prevent that case. The deleted rule for scans that are behind was meant for
it, but 0.5.0 also gave all eight the same delay. With a first scan of 800 frames a second on 128 connections beside two of 1,500, its p99 was
0.33 s without the rule and 0.31 s with it.

Each process of a store has its own gate, so while several take frames, the order holds only within each. They join only when CPU is short.

## Order within the window

A store is now [one process](one-process.md), so it has one gate. The case above was still open: eight senders with few connections never fill the window, and each got an eighth.
Three earlier attempts shrank the window for later scans, and [each collapsed somewhere](bugs/admission/rush-on-slow-disks.md), since a smaller window lowered the rate from which it was computed.

| Option | Outcome |
|---|---|
| Let only a few scans write at once | Not built. On a disk with slow syncs and bandwidth to spare, the others would starve |
| Hold later scans before the window, for a bounded time | Not built. In a rush they have all waited longer than that anyway |
| **Admit a turn, but let it begin one queueing time later for every three earlier scans in service** | Chosen |

The wait counts as time in the window. So the queue at the disk shortens by as much, while the rate stays. It is at most 0.25 s, and with three scans or fewer nothing changes,
which covers the cases that undid the earlier attempts. The test of eight scans passes as it was written.
`checker overload --scarce disk` delayed earlier scans by 0.97 and 0.84 s in its two runs on a very busy machine. It allows 2, and older runs had up to 3.

## Readers on a strained store

They got a ninth of its time, however little a scan needed. Now they get half of the time in which it lately had no frame or copy under way, and still at least a ninth. A scan that they slow fills more of the time, which takes it back.
This is close to [the attempt that was left out](bugs/admission/readers-starve-on-a-crowded-machine.md#a-second-attempt-left-out), without its threshold, and has its limit:
a sender with one connection leaves a store idle even when it is late, so readers can take up to half from it. It was tested only on a made-up clock.

The two tests of this contradicted each other. Both had frames that took no time, and one wanted over 18% for readers while the other allowed 12.5%. The second now has frames that keep the store busy, and the same bound.
