# Letting a bridge's frames outlast a kill

## The problem

A detector never sends a frame again. 0.8.0 wrote a frame to the spool only after it had waited for 5 s, so a killed bridge lost every
unacknowledged frame that was younger. The list of what the frames are was written twice a second, so even a frame on disk could have lost its place.

The process's memory dies with it, but the kernel's page cache does not. So outlasting a kill costs a copy, and only outlasting a power cut costs a sync.

## Options for the pixels

`python -m experiments.spooling --design D` sends raw Dectris frames of 2048 x 2048 at 100 a second, which is 839 MB/s, and kills the bridge after 6 s. A stand-in
cluster acknowledges each frame after 0.2 s, since the four cores at hand cannot run real stores at that rate. The spool was on ext4, and the machine's other cores were busy.
The designs took turns, and each kept the rate in every run.

| Design | The bridge's cores, three runs | Frames lost at the kill, of 20 to 26 unacknowledged |
|---|---|---|
| 0.8.0 | 0.55, 0.57, 0.64 | 21, 22, 21 |
| Write and sync a frame once its acknowledgement is late | 0.57, 0.72, 0.68 | 22, 21, 21 |
| Copy each frame to a ring in a mapped file | 1.07, 1.02, 1.13 | 1, 1, 1 |
| **Write each frame to a file of its own at once, and sync it only if it waits** | 1.28, 1.20, 1.21 | 9, 2, 3 |

Writing late frames is nearly free, but it cannot protect a frame that is not late yet, and in a healthy cluster that is all of them.

The ring is a little cheaper, and a little quicker. But a mapped file reports a full, failing or read-only disk as SIGBUS, which kills the very process that should
ride that out. It also needs an allocator for frames that are released in any order, and a second way to disk for outages that outlast it.
The chosen design is the old way to disk with its two halves pulled apart: the draft is written at once, and the sync and the rename come later or never.
The file format is the same, and a file with a final name has still always been synced. A start checks each draft against its checksum.

At first nothing waited for a draft, and the writers rested for 20 ms to gather small frames. Now the next message is not taken until the last one is written, so a kill finds at most one in the bridge's hands.
Waiting for a slow disk would only leave messages in a queue, where a kill takes them too, and where pvAccess overwrites them. So it ends once the queue has not been empty for 0.1 s, or while an earlier draft is still under way.

## Winning the CPU back

Drafts doubled the bridge's CPU. Most of that was not the copy, but the kernel finding new pages for each file and freeing them 0.2 s later.
So a large draft that is no longer needed is renamed, and the next frame is written over it. Such *spares* take at most 128 MB, and go when frames stop.

These runs took turns on three busy cores, with `--fps 50 --frames 300`. The bridge now also packs and hashes each frame, which stores did in 0.8.0, so the table above does not compare.

| Design | The bridge's cores | Frames lost, of 11 to 13 |
|---|---|---|
| A new file for each frame | 1.28, 1.30, 0.98 | 2, 2, 1 |
| **Spares** | 0.75, 0.80, 0.82 | 0, 0, 1 |
| Only late frames are written, once | 0.72 | 11 |

## The places

The whole state gets a draft after each change, at most every 10 ms,
and less often once encoding it would take a twentieth of the event loop. Two files are overwritten in turn, since ext4 writes a file out at once if it replaces another.

That left the latest frames without a place. So each file now also has the detector's number for its frame, and a Dectris image's whole message. The state is drafted at once after a start or an end message,
and a restart gives the later images to the same sorter. A pvAccess frame's place also depends on what tomoscan said meanwhile, which a restart cannot hear any more. So it is set aside under its `uniqueId`.

## What no bridge can keep

A ZeroMQ PUSH socket forgets a message once it has queued it for a connection, and a pvAccess server keeps only its latest value. Neither hears what the reader has done with a frame, and neither can be asked for one again.
The kernel acknowledges TCP segments by itself, and discards what is unread when the process dies.

Take two streams that differ only in the pixels of frame n, and kill the reader after the detector has sent it, but before its last byte is copied to a file. That span is never empty, since the reader does not choose when the detector sends.
The detector and the files are then the same for both streams, or lack the same bytes, so no restart can give the right frame for both. A second process, or `splice`, would shorten or move that span but not close it.
All that can be promised is that the gap is never filled wrongly. Slots go by the detector's own ids, so it stays a gap, and `test_a_kill_as_a_message_comes_takes_no_earlier_one` checks that it is named.

## What went wrong

- The first version used a file object, and asked for the disk's free room for each frame. A thread must win back the interpreter's lock after each system call, and at
  2,000 frames of 128 x 128 a second the bridge fell behind in two runs of three. Small frames now share a trip to a thread, and each takes four calls. It keeps that rate, on 1.2 cores against 0.7 before.
- A frame whose sync failed went back to be written again, but nothing woke the writers. A new test hung on that.

## Left to do

- The table is from the first version, with its extra system calls. No design has been timed against real stores at this rate.
- The highest rate of small frames is probably lower than before, and was not measured. One native call for each batch would win it back.
- Over pvAccess, the bridge of that time held the whole stand-in scan back, so its one run measured an outage and not this path. It lost 136 of 599 frames at the kill, against 405 for 0.8.0.
  The likely cause is a disk slower than the stream, but that was not checked.
