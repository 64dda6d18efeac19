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

## Halving it for 0.11.0

At 68b236d1 the README and `docs/` had 93,000 words on 49 pages, and the aim was 35,000. Rewording had given a tenth the time before. So this time each fact was sorted by who needs it:
a user or operator keeps it in `docs/`, a maintainer gets it in a `README.md` beside the code, and what a message or the generated reference already says is left out.
Models did the rewriting, and read each old page whole first. All counts are those of `wc -w`, which also counts a table's bars.

**The aim is missed.** The manual now has 40,400 words without `performance.md`, of which 8,000 are generated. What is left over the aim is mostly limits, steps of recovery and the promises.

### The operator's and developer's pages

17 pages of 37,700 words became 11 of 16,300, against a plan of 12,850.

| Was | Words | Is | Words | Beside the code |
|---|---|---|---|---|
| `running`, `deployment` | 4,107 | `deployment`, `upgrading` | 2,303 | The insides of `up` in `local/`, and the packs' format in `store/` |
| `access` | 1,821 | `access` | 1,045 | What one group may hold of a node, in `net/` |
| `health` | 2,023 | `health` | 788 | The warnings' thresholds, in `coordinator/` |
| `retention`, `erasing` | 3,021 | `retention` | 1,190 | The rules of repair, evening out and manifests, in `coordinator/` |
| `archive`, `s3` | 1,681 | `archive` | 989 | The layout, bundles and rules of ownership, in `archive/` |
| `backup`, `ledger` | 4,933 | `backup` | 1,695 | Restarts, votes and marks, in `ledger/` |
| `http` | 4,121 | `http`, with refusals from `admission` | 2,175 | The gate, and the Python client's own formats, in `store/` |
| `architecture`, `scheduling`, `admission` | 8,013 | `architecture` | 2,598 | Thresholds, in `coordinator/`, `store/`, `worker/` and `net/` |
| `promises` | 2,668 | `promises` | 3,106 | |
| `glossary` | 483 | `glossary` | 415 | |
| `checker` | 4,830 | | | All of it, as `checker/README.md` |

**So not all of the fall is a saving.** The seven new pages beside the source have 8,000 words, and the checker's page only moved.

The promises grew. Their aim of 2,000 words could be met only by rewording them, and each rewording risks narrowing one. So they keep their words, with other links.
They gained the promises that only the checker's page had listed, and the limits that were spread over the pages on the ledger, the design and space.

In `docs/`, a *mark* is now only the file `ledger-mark`. *Receipt* and *witness* are gone from there, but for the name of a file in `deploy/`. The code still has two meanings for each of those.

| Dropped | Because |
|---|---|
| The tables of requests in `http` | `requests.md` is generated, and OpenAPI has the bodies |
| What each of 37 alarms and warnings means, and what to do | Health prints both. The page keeps the codes, and a test compares them with the code's |
| Half of the ledger's 16 messages, and what `up`, `leave`, `drain` and `rebuild` refuse | Each message names its cause and its remedy |
| The metrics' labels, and the names of each worker's metrics | `/metrics` describes itself |
| The CPU of TLS, of the ledger and of S3, and the times of small scans and of archiving | They were of earlier releases. Figures now stand once, in `performance.md` |

The new pages were then read against the old ones, which brought back about twenty facts. One had been narrowed by shortening: "can be null if the leader died" allowed far more null tails than the old text.
These were followed on one machine: `up`, tokens, expiry, usage, archiving, draining, a scan sent and read with curl, a deployment on three loopback addresses with etcd, and a restore from a backup.
systemd, TLS, S3, a change of secret and the recovery from wrong disks were not tried again.

`tests/test_documents.py` now also reads the pages beside the code, and checks the pages and headings that comments name.

### The scientist's pages

24 pages of 41,800 words became 14 of 14,300, against a plan of 11,900. What is over the plan is mostly limits, and the ways to lose frames or get wrong slices. Five READMEs beside the code have 16,400 words.
Those are mostly the old tables and methods, moved as they were, so the whole is only about a quarter shorter.

| Page | Took in | Moved beside the code |
|---|---|---|
| `shift.md`, new | `managing.md` | |
| `files.md`, `file-formats.md` | `following.md`, `watching.md` | `sources/files/`: the rules for rare files, lists of angles, lost frames, retakes, and where optics and metadata are read |
| `detectors.md` | `spool.md` | `bridges/`: tomoscan's variables, ignored triggers, unmarked series, borrowed flats, and each frame's fate |
| `viewers.md` | `web.md`, `previews.md` | `web/`: sketches, the previews' shares, and the stores' cache |
| `engine.md`, `reruns.md`, `report.md`, `steps.md` | `phase.md`, `bad-frames.md`, `largest-scans.md`, and the bounds of `sectors.md` | `engine/`: `methods.md`, the rest of `sectors.md`, the signs of bad frames, the doubts about a centre, and the tables of errors |
| `export.md` | | `export/`: chunks, grey ranges and stacks |
| `client.md`, `series.md` | The feed of events, and series from files | |

The tutorial and `bluesky.md` stayed nearly as they were. These were dropped:

- Tables of messages and their remedies, for the bridges' log and for refused angles. Each message names its own remedy.
- Lists that the generated reference, `help(AsyncClient)` or `openapi.json` has: flags, the client's methods, a region's parameters, and the keys of `--json`.
- The web page's keys and colours, which the page shows.
- Times and rates, which belong in `performance.md`.
- Small behaviour that costs a user nothing: how often a failing series is tried again, which settings a re-run of a sweep inherits, and the 5 s after which a request gets `trying_steps`.

The commands of the shift, and of the pages on series, and most on re-runs and exports, were run against a local cluster, as were five of the Python examples. The bridges' commands and the web page were not.
That found two faults. A sweep of `beam_hardening.2` advises a flag that does not exist. And the tutorial's test failed by chance: the page had a move of 28.3 um from an earlier release, the test allows 0.15, and the advice is now 28.449 to 28.452,
which prints as 28.4 or 28.5. The page now has 28.5.

### A reading from outside

A third model, which had written neither the code nor the pages, did a shift's work from the new pages alone. On `up`, with simulated files, the pin and the tooth, it ran about 70 commands:
the whole tutorial, the shift, a watched folder, patterns, settings files, exports and tidying up. After reading the old pages it added a group's token, a cancelled scan, a series, a followed folder, a stack, the Python examples and the web page in Chromium.
All of it worked. These five things were wrong or missing:

| Page | The trouble |
|---|---|
| Tutorial | It showed `Rounding  by the noise` for the pin, which has one flat and so gets 1e-4. The test passed, because a later scan prints that line |
| Shift | It kept the original from expiry, and so let the good re-run expire |
| Shift | It did not say that `delete` takes no pattern, or that it also deletes a kept scan |
| Shift | It did not explain the message for a name that is taken, which speaks of pixels |
| Re-runs | A settings file had no example, and nothing said that a pattern also matches earlier re-runs |

It then read the old pages against the new ones. `methods` and `checker` had only moved, and were compared sentence by sentence by a program, which also listed each name in backticks that had gone.
The promises page had lost and narrowed nothing. In the others, about 50 places were mended:

| Kind | About | The worst |
|---|---|---|
| Widened, or now wrong | 10 | "That costs only the tokens" had come to cover a ledger whose right disks are gone, which forgets its latest records. Sums on disk were promised for any scan, and not just half a turn. `begin-archive` was said to refuse a folder that it takes under `up` |
| Lost | 25 | The way out of a suspected trial's disk that keeps the tokens. Leaving the original at its path when a cluster is copied. That a re-run's new window resets its stride. What `--like` leaves as it was. Where the spool is by default |
| Riddles | 15 | The shares of a waiting group, the revoking of the operator's links, and the flats of a bridge's series |

An export's JSON is no longer called *metadata*, which is the scan's. *Link* and *series* still have two meanings, as the commands and Dectris use them, and the glossary gives both. *Set aside* has three, and *step*, *window* and *trial* two or more.

About 75 limits and timers in `docs/` were compared with the code's constants, and all agreed. One size beside the code was low: a bundle is closed at 128 MiB, and not 100 MB.
Accuracies, measured sizes and the bridges' behaviour were not checked, and no recovery was tried.

Three faults of the program were seen, none of them in a slice. A sweep of `beam_hardening.2` still advises a flag that does not exist. Rows 60 and 61 of the pin, taken alone, get the note that the sample is wider than the view, which it is not.
And a re-run of a re-run whose original is deleted is told that the original's name "cannot be used again".

The mending added more than the cuts saved, so the manual now has 41,000 words, or 38,100 without the tables' bars. No further cut was found that loses nothing and is worth over 100 words. The next 6,000 would have to be limits, steps of recovery or the generated reference.
