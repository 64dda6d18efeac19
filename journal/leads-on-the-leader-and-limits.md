# Leads on the leader, the limits and the commands

Models that tested 0.9.0 from outside left these leads. Each fix has a test that was seen to fail without it.

| Lead | Outcome | Test |
|---|---|---|
| An answer with no length passes for an empty one, and a chunked one is cut at 1 GiB | **Real.** The client returned no bytes, or too few, with no error. Both now raise, and the limit is 2 GiB | `tests/net/test_calls.py` |
| One blob has 30 s to be written to the archive, or checked there | **Real**, by the code. It gets a second more for each 5 MB of its two copies. No slow bucket was tried | `tests/coordinator/test_archiver.py` |
| Close centres of a sweep share a picture | **Real.** Their names now get more digits | `tests/export/test_pictures.py` |
| A sweep near a half acquisition's edge offers centres that `rerun` refuses | **Real.** They are left out | The same |
| A failed scan's centre is "to be searched for", and `export` advises a plain `rerun` | **Real.** It is "not known", and the cause comes first | `tests/export/test_managing.py` |
| `--flats-from` with `--skip-flats` says that the scan has 0 flats | **Real.** It is still refused, but says to skip them in a re-run | The same |
| Two examples fail on the manual's own scans | **Real.** Their numbers are changed | |
| A large etcd ledger cannot be backed up | [Fixed](bugs/ledger/large-ledger-cannot-be-backed-up.md) | |
| Copying and verifying a large blob have fixed limits | [Fixed](bugs/upkeep/drains-that-never-end.md) | |
| A read of the archive that timed out goes on decoding | Decoding has [left those threads](bugs/upkeep/archived-wide-slice.md), and keeps its lock to the end | |
| `mark_archived` may meet values of over 6 MiB | The records of 100,000 measured projections and 16,384 slices take 3.7 MiB, and their angles under 1 more. With the limit lowered to 100 bytes, an archived scan's records were saved one by one, and all loaded again | |
| `bslz4` frames with a changed bit in their first 16 bytes give other pixels | None of the 128 bits did, in frames of three sizes. The format has no checksum, so later bits can | |
| `Fence.commit` repeats an invalid transaction for ever | So it would. Still no way to cause one is known | |
| A stalled scan that lacks an opening flat or dark has an empty report | So it has, by the code. [The report needs them](../docs/report.md) | |
| Archived scans leave empty folders in `blobs/` | None was left ten minutes into a long day, and a store does not list them | |
| systemd stops a store whose viewing process is killed for memory | So its default says. The unit now has `OOMPolicy=continue`. It was not run under systemd | `tests/access/test_deployment.py` |
| Viewers have an allowance of memory beside that of readers | So they have, and the manual now says so. With one for both, a hung view would hold up readers | |
| `up` may never start with 200 queued re-runs | One group got only 60 accepted. With those, a lone coordinator served 16 s after its restart, on crowded cores. `up` waits about 70 | |

A model that tested the ledger's fixes left three more.

| Lead | Outcome | Test |
|---|---|---|
| With two of five members still on 0.9.0, four waited for the fifth | So they must. Those two drop the roster's list of seats that vote, so no disk shows that a write took three. Five of 0.9.0 wait too | |
| `join` refuses to change only a member's `peer_port` | It refuses because the member still answers at its old `port`. The manual now says to change both | |
| If the fifth member is paused, the other four take 10 to 18 s to serve again | **Real.** Each step waited 1 s for its status. After two timeouts it is now asked on the side | `tests/ledger/test_peers.py` |
