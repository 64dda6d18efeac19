# Two acquisitions under one name could complete one scan

Found by a model testing the detectors' interfaces from outside. Its script is `two_senders_mix_one_scan`. **No right system can pass that script**, as shown below, and tests that go one frame further replace it.

**How it showed.** A sender dies half way. The scan is taken again under its name, with equal settings. A program with many calls under way got 409 for the first half, but its second half was saved meanwhile, and the scan turned final.

**Cause.** Equal settings join a scan, and each frame was judged alone.

**Fix.** Two acquisitions show only where both have a frame for one slot. `client/sharing.py` lets that happen in time:

- After joining a scan with frames, a client sends its first frame of each kind alone. An ordinary retake is refused there, and adds nothing, so the first sender can still resume.
- Once another sender's frame has refused one of its own, it adds no more.
- It holds a frame that could complete the scan for a second, or three frame intervals, and lets later calls for saved slots go first. That stops a retake that begins with the missing frames, as when the stage turns back.

The first form of the hold failed now and then: the joiner took its count from a status that lags, and asking for the last projection refreshed that only if the leader did not know it. The leader now looks for saved frames whenever a sender joins.

A sender that awaits each frame, or speaks plain HTTP, meets a saved frame only after its last gap. So `coordinator/core/joins.py` holds a joined scan's slices for the same time, and stores report each refused projection.
If one from before the join is refused while others are being added, the scan fails by name, once it has taken all its frames. A single refusal after which frames go on is forgiven, since those are a live first sender's.
The client says in a header whether it has added a projection, and only then does its refusal count. If it learns that afterwards, it sends the refused frame again.

Four more ways to a mixture were closed later:

| Way | Now |
|---|---|
| Both opened the scan empty | That is a join too, unless the sender says that it has a share of one acquisition, as `simulate` does |
| Both run at once over plain HTTP | A slot that was filled after the join may be the sender's own. Only ten refusals in a row count. A first version also counted eight among 17 neighbours, two that met, and any two of a series' earlier slots. The fault run's one sender, with its rivals, then had a sound series failed |
| It opens the scan again after a refusal | The leader reads the ledger's refusals before each join. |
| The second has the client of 0.9.0 | Its `submit` compares by resending. So a store counts its refusals only once the same connection has added a projection |
| The refusing store reports late, or dies | It writes the refusal to the ledger before it answers 409, and the leader reads those before a joined scan's first slice. Waiting for all stores' reports would have ended when one was given up on. A note whose clocks nobody can read goes by its wall clock: taken as new, it failed a sound series |

At first, any refusal of a slot from before the join counted. A model's record of one plain sender then showed a sound scan that had failed, which is worse. Without the header, those too now count only in a run.

No frame of a single acquisition is ever refused, in any order, from any number of senders.

**What is left.** The script's second sender sends exactly the missing frames, and stops. With the first acquisition's pixels, the same calls are a resumption that 0.9.0's manual allows ("any frame, in any order").
So no rule on the calls can refuse the one and accept the other. Nor can one on the pixels: the mixture is itself a possible acquisition, whose sender would make the same requests, byte for byte.
The join and any doubt are in the scan's header, which earlier releases ignore, so they outlast a takeover.
The script passes if the second `open` or a frame is refused, or if no slice is final within 40 s. Each of those would equally hit that sound resumption, or two senders of a half each. So it stays as an expected failure.
Likewise, a few refusals of slots that were filled after the join, with no header, are what a single sender gives that repeats its `open` and retakes some frames.
A client of 0.9.0 that adds on some connections, and is refused only on others, is missed.
A series is taken in order, so its volumes do not wait, and only repeated refusals stop it.

| Option | Why not |
|---|---|
| An id that each client makes up | It refuses a sender that resumes, and several that share a scan |
| An id that the user may give | It changes no default, and `metadata` does that already |
| A joiner must first resend a saved frame | A sender of one share has none |
| Refusing a joiner that begins with the last projection | It would pass the script, but refuses sound programs, and a shuffled one by chance |
| Judging by the pixels | It is a guess |
| Any 409 fails a joined scan | A retake that was refused at once would end a sound scan |

**Cost.** Joining an unfinished scan takes three more requests, and up to three acknowledgements in turn. A resumed scan's last frame waits for 1 to 10 s, unless a saved projection has matched by then.
The slices of any scan that is opened twice wait for 1 to 11 s. A store may now write 16 small values of an open scan in the ledger. A sound scan can fail, and need a re-run, if a stray sender over plain HTTP is refused ten times in a row, or for the first three projections, while the first is live.

**Test.** `tests/detector/test_two_senders.py`, and `tests/coordinator/test_joining_senders.py` for the leader's part. Those for senders that opened the scan empty run at 100 frames a second too. Two tries at forcing a stale count on real nodes passed without the fix.

**Later.** [Named acquisitions](../../acquisitions.md) replaced all of this.
