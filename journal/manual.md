# Following the manual as a newcomer

Before 0.9.0 the documents had 90,757 words, and had only been read beside the code. A model that had seen neither the code nor the design
followed them word for word, from the README on. No person has done so yet.

## What was followed

| Task | How | Result |
|---|---|---|
| A first scan | `make demo` in a fresh clone, and every command of the README and the tutorial | All worked |
| A series | `simulate`, `submit --window`, a re-run, a sweep, an export and the Python calls | All worked |
| A viewer | Links to a scan and a series in zarr-python, `Client.array`, and a region by curl | The values read by zarr and `array` equalled the slices. No browser or napari was opened |
| A deployment | `roles`, `check`, the nodes' own commands and steps 5 and 6, on three loopback addresses with TLS, three coordinators and etcd. No accounts or systemd | Worked. The tooth and the pin had the bytes of `reconstruct` |
| A restore | The etcd ledger from a backup and from empty folders; SQLite from a backup; two of three stores' folders | Every ended scan came back, and a deleted one stayed deleted |

## What could not be followed

| Where | The trouble | Now |
|---|---|---|
| README | Its first real command needed `tooth.h5`, which is not in the checkout | It simulates a file |
| Tutorial | It needed `pin.nx`, likewise. The routine was buried under tilt and phase retrieval, and every line ended in `--cluster` | It names a substitute, puts the routine first and sets `SLICEFARM_CLUSTER` |
| `make demo` | It promised "about a minute", and took 6 on three shared cores, with 3.5 minutes of CPU | It says "a few minutes" |
| Everywhere | Tail, tier, link, zone, admission, ledger and Kestrel were used before any page for users had explained them | A glossary |
| Series | One command with a placeholder `D/`, and then HTTP fields. Exporting and re-running had to be pieced together from three pages, and no program sent a series | A command or program for each task |
| Deployment | It never said what the roles do. Step 1 mixed commands for all machines with those for the tier. Step 2 had the edit before the command that makes the file. No step said what success looks like | Rewritten in that order |
| Backup | `backup --out` into a folder that does not exist failed, and named a temporary path | `backup` makes the folder |
| Restore | No index had the word. `slicefarm rebuild` failed as written, for lack of `--cluster`. "Give every group a new token" failed, since `token --out` keeps the old file. Nothing said to `chown` | A page of its own, with commands |
| Restoring a store | The steps were spread over a section on formats, a table cell in another page and a remark in a third. None said how to find a scan's id | In that page too |
| Health | It listed each code's timers, but neither the command's output nor what to do | A column for what to do |

One restore failed for another reason. `up` ran under `timeout`, and ended some 60 ms before its coordinator, which then wrote `ledger-mark`
again after it had been deleted. The ledger's log named the file, and the same steps then worked. `up` now waits for its nodes even after a second signal.

## Choices

- **Shorter is not the same as clearer.** Earlier passes had saved words by dropping subjects and the field's terms, which is what made the
  pages hard. Words are now saved by leaving out mechanism and the reasons for thresholds, and spent on commands and on what they print.
- **Reference tables go last, or on their own page.** The configuration left the page on `up`, since `up` overwrites that file. Metrics and
  logs joined health.
- **The changelog keeps three things:** what users gain, what they must do, and which results may be wrong. Lists of fixes that need no
  action went. [bugs](bugs.md) and the `bug-*.md` entries have those.
- **Proofs went to the journal**: what each erasure waits for, and the rules for marks.
- **Upgrade steps were checked by program as well as by reading.** Every command, flag and default, exported name and client method of 0.8.0
  was compared with today's. Only the default of `--pause-s` had gone. Reading the two manuals side by side found
  more habits with no step: `up` no longer creates an outside archive, every frame passes through the spool, `previous` needs `--tomoscan`, and
  `--no-live-view` no longer checks the frames' timing.

## A second reading

A model that had not read the code followed the rewritten pages: the README, the tutorial up to step 5, a series, a link in zarr-python, a
deployment on loopback with a store joining and one leaving, and both restores. It did not try systemd, accounts, TLS or a graphical viewer.
The restored frames and slices had the same pixels. These things were mended:

- The viewers' examples named a scan that no earlier step makes, and a column that the first scan lacks. zarr also needs `fsspec` for a link.
- The deployment had no steps for a trial on one machine, where `certificates` fails.
- `rebuild` said that one scan was back when all three were, since it leaves out those in the backup.
- `health` prints `Data is lost`, not `data_lost`. The restore did not say that repairs make a lost folder again, or what to wait for between stores.

One message is still at odds with the manual. When every manifest is lost, the status advises an incomplete re-run, though
[the manual](../docs/retention.md#lost-and-unreachable-data) says that re-runs are lost with the manifest.

## What is left

The aim was a third fewer words. The changelog fell from 14,152 to about 5,200, but the documents as a whole only by about a tenth. Most of the
rest is reference, with a limit or a format in nearly every sentence, and the commands and explanations that were missing took back what was cut.
