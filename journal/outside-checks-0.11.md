# Outside checks of 0.11.0

## Senders and frames

A model that had not written [acquisitions](acquisitions.md) or [the wait for receipts](bugs/recovery/slow-disks-skip-receipts-and-marks.md) checked both.

| Found | Cause | Fix |
|---|---|---|
| Two files that begin alike both got frames into one scan, and both were refused. `test_of_two_files_that_start_together_one_gets_the_whole_scan` failed in 4 of 40 runs | They had one name. Before, the second had waited for the first to fall silent | A finished file's name also covers its last frame of each kind. It takes over the name of a file that ends otherwise only once the scan has stalled. None of 40 runs failed |
| All files with a blank first projection were one acquisition. A blank also let a file take over any program's scan, and hid a retake from `--follow` until its end | A blank was taken as evidence | The first projection that is not blank counts |

A digest of the whole file would tell any two apart, but would read each file twice before its first frame goes. So files that differed only in the middle still shared a name, [until that price was paid](bugs/clients/files-that-differ-in-the-middle.md).
The first fix also kept a follower from a scan that a plain `submit` had begun, until that stalled. Only two finished files can be told apart by their ends.

### What held

Two runs of the outside recorder had 270 scans and series, with kills, pauses, cuts, a second ledger member down and an emptied disk. One ran before the first fix and one after it.
It sends over plain HTTP, singly and in batches, and was given races, retakes and the step by which a sender resumes.

| Tried | Outcome |
|---|---|
| 49 races of two acquisitions through any stores, with names of 200 emoji, or with `/../` and `%2F` | Each had one winner, whose scan completed with the right bytes |
| 198 frames of a retake, for scans and series that were bound | None was added. One got 200, since the scan had that very frame |
| 8 stalled scans that were resumed by their status | It always had the sender's name, and no status lost or changed one |
| The client, `submit` and `simulate` of 0.10.0, on a cluster that 0.10.0 had begun | All work before `finalize`, and a `submit` resumes across it. After it they send new scans, but get 409 if they resume or share one, as the changelog says. The new `submit` finishes those |
| The status and the list, after archiving and a restart | They keep the acquisition |

The recorder was written for 0.9.0, and three of its rules no longer fit:

- It took any 409 `conflict` as proof that the slot was saved. The 194 refusals of an acquisition were judged apart, and each had an earlier frame of another.
- It called one re-run's failure wrong, whose series had ended with less than a window.
- It called one re-run's refusal wrong, whose lender had no darks. The manual states both.

The outside client, 8 new seeds of the simulator and 17 scripts of earlier bugs pass as they are. `lost_ledger_drops_unfinished_scans` declares its scan again in mid-scan, and so gets 409.
It passes once its kit names an `acquisition`, and so do three more scripts on `rebuild`. No restore was tried under load.

## Sick nodes

A model that had not written [the rules for cut-off stores and leaders](sick-nodes.md) checked them. No slice was wrong, and no frame was lost.

| Found | Cause | Fix |
|---|---|---|
| In the simulator, with 300 kB/s from each store to the others, all three took themselves for cut off. A scan that takes 46 s without that rule was unfinished after 150 s | The trial shared the full links. Each refusal ended writes that were still moving, and they were sent again | A copy whose bytes move counts as progress. The scan takes 46 s again |
| At cluster version 7, a leader that heard no store still led after 60 s | The earlier rule was gone, and appeals wait for version 8 | That rule holds until version 8 |
| When nodes lose each new leader in turn, the lead moves after 3, 3, 3, 7, 7, 17 and 17 s | A coordinator that has given way rests, even if the leader hears nobody | None. The rest is what keeps the lead from flapping, and it can reach five minutes |

## The queue, one server, expiry, helices and fans

Two models that had written none of it tried these on the real programs, on a crowded machine.

| Found | State |
|---|---|
| Closing flats behind drifting shifts or a helix made wide slices worse than none, by twice the photon noise and with no warning | Fixed, to a fiftieth of the noise. A change as faint as the flats' own noise is only fitted |
| A helix that lacked a run of projections had no warning of its wedge | Fixed |
| After a restore, `keep --undo` let a rebuilt scan expire at once | Fixed |
| `keep` was refused while a manifest was out of reach, and the scan then expired | Fixed |
| Under TLS, a large answer to `Connection: close` hung up 10 s late | Fixed |
| After a takeover on a full, slow link, later scans cost an accepted one 8 to 9 s | **Open.** It has an expected failure |

What held: three loaded upgrades from 00e9ef5e and back, with 555 scans and re-runs and six series, though many more were refused; the rounding's bound in about 450 scans; a cluster's bytes in 30; and 90 races of three senders, of which nine reached a handover.
Not tried: sweeps, phase retrieval and wide slices during an upgrade; followers or series in a handover; sick nodes that move a lead; and queues that lack memory.

One of them read the changed checks. Three had been weakened with no reason, and are mended. Two new fault runs with sick machines fail their time limits, and are expected failures. [The queue's](one-queue.md) changed checks are its decided conflicts, but for a limit on forecasts that rose from 5 to 15.
