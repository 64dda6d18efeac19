# Review of changed checks for 0.12.0

These verdicts are model-labelled, by a model that wrote none of the changes. A test may be replaced only by one as strict.
It read the changes to existing tests, `checker/` and the manual from fa44c2a7 to ee04332a, which is the last commit that it read.
It ran four old cases of `test_tails.py` on the new code, and the manual's step. It ran no suite, fault run or bug's script.
[Earlier verdicts](review-of-changed-checks.md) cover other commits.

| Change | Verdict |
|---|---|
| The test of a moving beam lost its ring removal behind shifts | **Weaker with no good reason**, since only one of its assertions needed that. Restored in 4b71a649 |
| Ring removal behind shifts no longer returns sectors before a searched centre | **Weaker for a stated reason**: only the centre tells a true ring from a stripe. The old cases fail, and one is an expected failure |
| A first angle of 0 is used, with a note, if one to three steps are lacking after it. Two refused cases are dropped | **Weaker for a stated reason**: a sound file that lacks those projections has the same angles. If the 0 was never written, one view is now wrong |
| A dry run's URLs name an acquisition | Stricter about mixing, and the old assertions hold for a bare address. **Weaker for a stated reason** for senders of 0.10.0, and programs that renew by dry runs: they get 409 during a scan |
| `fitting_work_accepted` names the leader's thread, and an awaited slice goes first only as far as others can spare | **Weaker for a stated reason**: the old words cost other scans their deadlines. The checker's rules are unchanged |
| Deleting with no store up, and cancelling with no disk that writes, get 503 (three tests of deleting, one of cancelling) | **Weaker for a stated reason**: a restore could undo what had been confirmed. They still assert that it takes effect |
| After a restore, a sender opens its scan again or waits for `rebuild` | **Weaker for a stated reason**: its frames could otherwise mix with those that the ledger had forgotten |
| Four tests in which a sender got in before `rebuild` now demand its refusal, and the earlier data | Stricter |
| The killed pvAccess bridge is an expected failure that may pass | **Weaker for a stated reason**: the fault remains, and is a known issue again |
| The new test of corrections that change nothing got wider bounds after seeds had failed: up to 0.6 of the noise or 4%, from a twentieth | **Weaker for a stated reason**: a plain sum applies some corrections in another order. That is a known issue, but only a half acquisition's larger difference is an expected failure |
| Corrected line integrals may reach 10,000 in the fuzz test | **Weaker for a stated reason**: the clamp was the bug. Counts keep the bound of 13.82 |
| A spill's descriptors may take up to 60 s to close | **Weaker for a stated reason**: a thread closes them, since a disk may hang. A leak still fails |
| The upgrade beside a real release starts from 0.11.0, and not 0.10.0 | As strict for the release before. That test no longer runs beside nodes of 0.10.0, which the manual still allows |
| The manual's step must change a slice's bytes, and no longer 1% of it | As strict. A step that returns its input gives the plain bytes, and so would fail. The manual's step changes them by 2e-6 |
| A scan whose step is upgraded waits for the old code, where it might fail. The refusal is asked of fresh threads | As strict. It still never mixes two versions |
| Bluesky's tests are rewritten, and a retake counts in place of the first reading | As strict. Each old case has a successor, and the first reading was the bug |
| A paused store keeps a declaration through its drain. A namesake is deleted before sidecars are counted, and a folder before a torn pack is planted | As strict. Each scan now has a declaration from its acceptance |
| A retake over plain HTTP must be bound within 2 simulated seconds, and not 60 real ones. More lists of winners are demanded. A helix's previews and bands get more cases | Stricter |
| A binned export's translation, the advice on an unsteady height, the volume that a failing series tries, and `fourier-11` | As strict. Each is another exact value |
| Four new files of tests run under the sanitizers only with `SLICEFARM_LONG=1` | As strict. No earlier test left the short run |
| The simulator's stand-ins, stubs for stores, moved names, reworded messages, and all other changes | As strict |
| The script on a second version of a slice puts the workers' difference in a variable, and not in the code | As strict. `coordinator/test_trials.py` demands both the warning and `wrong_result`, in the core alone |
| The script on stopping a worker ends the kept processes of steps first, and signals every process | As strict, but its control now does the same. `test_hosts.py` covers one process, and no whole scan |
| The script on an editable step adds slicefarm's sources to its path | As strict. `test_hosts.py` covers a folder that is added to the path, and no real `pip install -e` |

One check was weakened with no good reason, and it has been restored. No existing fault test got another seed or a later deadline.
The three adapted scripts are not in the repository, so only the smaller tests guard those fixes.
