# Two acquisitions under one name could complete one scan

Found by a model testing the detectors' interfaces from outside. Its script is `two_senders_mix_one_scan`. **It is partly fixed, and that script still fails.**

**How it showed.** A sender dies half way. The scan is taken again under its name, with equal settings. A program with many calls under way got 409 for the first half, but its second half was saved meanwhile, and the scan turned final.

**Cause.** Equal settings join a scan, and each frame was judged alone.

**Fix.** Two acquisitions show only where both have a frame for one slot. `client/sharing.py` lets that happen in time:

- After joining a scan with frames, a client sends its first frame of each kind alone. An ordinary retake is refused there, and adds nothing, so the first sender can still resume.
- Once another sender's frame has refused one of its own, it adds no more.
- It holds a frame that could complete the scan for a second, or three frame intervals, and lets later calls for saved slots go first. That stops a retake that begins with the missing frames, as when the stage turns back.

The first form of the hold failed now and then: the joiner took its count from a status that lags, and asking for the last projection refreshed that only if the leader did not know it. The leader now looks for saved frames whenever a sender joins.

No frame of a single acquisition is ever refused, in any order, from any number of senders.

**What is left.** The script's second sender sends exactly the missing frames, and stops. With the first acquisition's pixels, the same calls are a resumption that 0.9.0's manual allows ("any frame, in any order").
So no rule on the calls can refuse the one and accept the other. A sender that begins with the missing frames and awaits each one is the same until too late. Plain HTTP and older clients get no protection.

| Option | Why not |
|---|---|
| An id that each client makes up | It refuses a sender that resumes, and several that share a scan |
| An id that the user may give | It changes no default, and `metadata` does that already |
| A joiner must first resend a saved frame | A sender of one share has none |
| Refusing a joiner that begins with the last projection | It would pass the script, but refuses sound programs, and a shuffled one by chance |
| Judging by the pixels | It is a guess |
| The leader holds back a joined scan's slices, and a late 409 fails the scan | Not tried. It would cover HTTP and senders that await each frame, but not the script. One stray frame would end a sound scan |

**Cost.** Joining an unfinished scan takes three more requests, and up to three acknowledgements in turn. A resumed scan's last frame waits for 1 to 10 s, unless a saved projection has matched by then.

**Test.** `tests/detector/test_two_senders.py`, and `tests/coordinator/test_joining_senders.py` for the count. Two tries at forcing a stale count on real nodes passed without the fix.
