# Letting sending give way to a bridge's drafts

**Problem.** `killed_pva_bridge_loses_frames` sends 400 MB/s, with the camera, the bridge and the cluster on three cores. A kill lost 26 to 133 frames that had been sent over 0.1 s before it, in seven runs of eight.
Probes showed why. The bridge's event loop waited for a core 70% of the time, and up to 117 frames had no [draft](spool-drafts.md) yet. Packing and saving frames that were safe already took the CPU.
A pvAccess bridge also waited for each draft before it read the next update, which by itself let 0.1 s of them queue up.

The figures are from a frame's exposure to its draft, in ms, over stretches of 70 frames. The machine was a virtual one, whose disk was busy with other work.

| Option | Median | Worst | Verdict |
|---|---|---|---|
| Send nothing while a draft is 15 ms late | 46 to 77 | 162 | Each reopening is a burst, which makes the next drafts late |
| The same with eight threads for drafts | 44 to 112 | 233 | No gain |
| Pause for 0.3 s | 17 to 77 | 178 | Better, with the same bursts |
| The same at a higher priority | 25 to 69 | 157 | No gain, and it needs privileges |
| The same, and never sync | 30 to 170 | 388 | Every draft needs fresh pages |
| Pause until the scan ends | 16 to 34 | 136 | The floor. But one hiccup would cost a whole scan its short tail |
| **Pause, and regain the detector's rate over 2 s** | 18 to 98 | 202 | Chosen. The worst is at a scan's start, before the first pause |

**A wrong guess.** Pausing alone was not enough, since drafts are only cheap while sent frames hand their files on. A draft in fresh pages took 8.5 ms of CPU. Dropping a synced frame's pages
lets the next draft have them, which brought that to about 4 ms.

Sending does not give way to a disk that hangs or fails, when memory is crowded, or by over 500 frames. In those cases the cluster is the safer place.

**What is left.** With the three cores to itself, the script then passed ten runs of eleven. It fails beside other work. On two cores, the stand-in camera and the library's receiving thread take 1.9, and nothing is left to write with. Such frames could not yet have been written, and the next start lists them.
`tests/bridges/test_queued_frames.py` checks the order on virtual time, and `test_pva_kills.py` kills a bridge at a fixed write.
