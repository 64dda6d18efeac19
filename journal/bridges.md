# Giving a streamed frame its place, and holding it

## The problem

pvAccess has no start or end message, and a projection's angle is its distance from the first projection, which may be
the one that was lost. tomoscan takes the first id that it finds, so one lost frame turns its whole scan by a step. Its
source showed more. Fly scans select the camera's own ids, which a comment there says end at 65535; that these may also
restart with each acquisition is our assumption. And a frame's label is a process variable that keeps its value after
the scan, so live view arrives labelled as darks or projections.

## Options for the angle

| Option | Why not |
|---|---|
| The first projection seen is the first | Wrong for every scan that loses it, and silent |
| The id after the last flat is the first | Wrong if the last flat is lost, or if ids restart or jump |
| Hold every scan to its end, and count | Safe, but all 25 GB of a Kestrel scan would cross the network after its last frame |
| **Send while the origin is certain; otherwise hold until the count proves one; otherwise set aside** | Chosen. A sound scan is live, and a doubtful one only late |

Only the last was built. A property test over all 16 modes, three kinds of counter and random losses found three faults
in it, all where ids restart: a restart after the projections was not learnt, so the next scan's third projection could pass for
its first; a scan without its darks passed for live view; and the next scan's darks were taken for trailing ones. Then 40,000
random stories found a guess about jumping ids that took the next scan's flats.

The test also asked for the impossible. With restarting ids, "projections, darks, flats" is what both a scan without
its trailing darks and the next without its leading ones look like, and it wanted each given to its true owner. Such
darks now go to neither. Exempting such stories from ownership hid real mixing, so the property asserts it for every frame.

One case keeps a warning instead. After a scan that lacks its last projections, the next flats either end it or, if it
was aborted, lead the next. Setting them aside would leave every scan after an abort without flats, so they are used,
and that scan's warnings say so. With tomoscan's variables it is not in doubt.

## Options for an abort that nobody announces

| Option | Why not |
|---|---|
| Log a scan that resumes at the exact count | Built first. Wrong slices were final with no sign, as they were after live view that came within `--pause-s` |
| Warn on every scan without `--tomoscan` | A warning that is always there says nothing |
| Set aside whatever follows a pause | A scan that really paused ends as TIFF files |
| Let a client add a warning to a running scan | A new request and ledger key, and an export that has read the recipe would miss it |
| Hold from a break in the rhythm and at the last projection; declare a doubtful scan again, with its warning | Released in 0.4.0. Wrong slices were still final, and the frames crossed the network twice |
| **The same, but set a doubtful scan's last projection aside** | Chosen. It costs 0.3 s of tail. A scan that only paused needs `rerun --incomplete`, and no code copies frames between scans |

Random stories, 400 sound and 400 aborted for each of six rhythms, with 12 to 400 angles. Live view began 0.2 to 3 s after
the abort, at 1 to 100 frames a second, and half of the time had exactly the length that the scan lacked. They were
run on 0.4.0. The rule for a break is the same now, and a scan that was warned of now stalls.

| Rhythm | Sound, but warned of | Completed by live view with no warning: at the exact length | At any other |
|---|---|---|---|
| Fly scan at 100 a second | 0 | 1 of 200 | 0 |
| Its stamps late by up to 30 ms | 1 | 0 of 212 | 0 |
| One frame in 300 held up for up to 0.5 s | 34 | 1 of 206 | 0 |
| Steps of 1 s, within 10% | 0 | 24 of 223 | 0 |
| Steps of 1 s, within 50% | 1 | 30 of 230 | 0 |
| Steps of 8 s, within 30% | 0 | 8 of 169 | 0 |

The first thresholds, three times the usual step and three steps for any change of rate, let 171 and 11 through.

No threshold closes the rest: those streams are the same, byte for byte, as a whole scan's. That left a wrong result open to
anyone who simply omitted `--tomoscan`. So the bridge now refuses to start unless it has tomoscan's word, or the user's that there
is no live view. The guard stays, for a user who is mistaken. The cost is one more flag in existing commands.

## Options for an ending that tomoscan does not announce

0.4.0 trusted every frame while `StartScan` said `Acquire`. But a write error or a camera's timeout ends a scan without
`AbortScan`, and live view starts before `Done` is said. 13-BM's classes also take three dummy frames, which only the file plugin is spared.

| Option | Why not |
|---|---|
| End the scan at `Done` | It is a channel of its own, so it overtakes a backlog of true frames, and it comes after the first live ones |
| Send only as many frames as `ImagesCollected` has counted | It is read just before the camera is checked, so a whole scan can stay short, and a brief one is never counted. Not built |
| Delete the rhythm rules, and hold from any frame that is out of step | Built. Without tomoscan it completed the stories in which live view has just the missing length, where 0.4.0 had warned. So `cadence.py` stays |
| Drop three frames when told by an option | The default would stay wrong, and no variable names the beamline |
| **Hold from a frame out of step until tomoscan goes on, and from `Done` until the camera stops at the count; know dummies by tomoscan's waits** | Chosen |

`python -m benchmarks.tomoscan_stories` gives 400 scans for each cell, timed from tomoscan's source with our own guesses for its
delays. In a quarter of them `Done` overtakes up to 1 s of frames. The figures are scans with a wrong frame, and in brackets sound scans that stall.

| Rhythm | Ending | 0.4.0 | Now |
|---|---|---|---|
| Fly, 10 ms | Whole; dummy frames; write error | 0; 400; 386 | 0; 0; 0 |
| The same, one frame in 300 held up for good | Whole; dummy frames; write error | 0; 400; 393 | 0 (16); 0 (10); 0 |
| Fly, 1 s | Whole; dummy frames; write error | 0; 400; 400 | 0; 0; 0 |
| Steps of 1 s, within 50% | Whole; write error | 0; 400 | 0; 0 |

Neither version took a wrong frame after a timeout. The sound scans that stall have a lasting delay among the frames that `Done`
overtook, which is the same stream as live view of just the missing length. We would rather stall them. The rules were
tuned on these stories, so the zeros are no independent test.

The stories found what the unit tests had not. The first rule stalled every step scan, because live view's first frame
falls in step there and only its second is quick. "Twice the usual step" hid the restart in 47 of 400 slow fly scans that `Done`
overtook. Three step scans in 400 began like dummy frames, so beamlines with `InterlacedScan` are now exempt. And a scan whose
first projection came after `Done` was not guarded at all.

### Live view that begins in step

The manual still excused one case: live view whose first frames are in step and come before `Done`. None of the four rhythms showed it, since
their live view was either much quicker than the scan or visibly late. A fifth did, with an exposure of 0.3 s and a move of 0.1 to 0.8 s.

| Of 400 such scans | 0.5.0 | Now |
|---|---|---|
| After a write error, with a wrong frame | 120, of which one was complete | 0 |
| Sound, but stalled | 11 | 0 |

A slow scan's frames now wait until tomoscan has gone on for `--pause-s`, which holds at most ten by default. Fast scans do not wait, since that
would add 2 s of frames to their tail. If the camera runs past the end, the step from the last projection must be longer than live view's
own steps. That also lowered the sound scans that stall in the second row above from 16 and 10 to 6 and 2. The price is that a whole scan
stalls if live view follows it at the same pace with no gap, because a scan that lacks one projection gives the very same stream.

### Other choices

`DarkFieldValue` is sent as one constant dark, which needs no new setting in the recipe, the engine or the exports. Interlaced
angles are in a file on tomoscan's machine, whose path we could only guess to share, so that mode is refused.

## Options when memory is full

Dropping at once keeps the socket moving, but loses a burst that the disk would have taken a moment later, and that a
Dectris detector would have buffered. Waiting without limit lets pvAccess's own queue grow to 8.6 GB. So the bridge waits
while the disk or the cluster makes room, where the queue behind it is small, and drops otherwise. Frames stay packed while held, and the list of
what they are is one file, written twice a second: a record for each frame would put a sync on every frame's path. After
a crash, the cluster is asked about each frame that the list calls lost.

## Where the time went

At 100 raw frames of 2048 x 2048 a second, on a busy machine:

| Reading a Stream V2 image | Share of the event loop |
|---|---|
| ZeroMQ's copy, then cbor2 (3.9 ms a frame by itself, under the GIL) | 0.84 |
| **No copy: large byte strings are cut out before cbor2 sees the message** | 0.31 to 0.35 |

Unpacking was expected to be the limit. It is not, since every decoder lets go of the GIL.

## Wrong guesses

- Overwriting the end of an LZ4 block does not make it undecodable. Those bytes are literals, and nothing checks them.
- p4p's low-level `Context` ignores the `EPICS_PVA_` variables unless told otherwise, unlike its threaded one, and
  then searches its default broadcast addresses. The tests now check the address list before they ask for a channel.
