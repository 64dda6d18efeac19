# A lost ledger stranded the frames of unfinished scans

The manual admitted it, and a model that followed leads from outside reproduced it. Script: `suspected/lost_ledger_drops_unfinished_scans`.

**How it showed.** All 45 acknowledged frames of an unfinished scan got 404 after `rebuild`, although the stores held them. With an early backup, 35 did.

**Cause.** `rebuild` went by manifests, which only ended scans have. A blob's name gives its slot and digest, but not its scan's name and settings, its measured angle, or whether it won its slot.

**Fix.** Those three things are now *sidecars*, small blobs in the scan's pack. A store syncs the declaration on two machines before it records its first frame of a scan. Measured angles go in their frames' batch.
Before a frame gets 409 for other pixels, the winner's record is saved too. Audits keep sidecars like frames, add a series' centre and end, declare the stalled scans of earlier releases, and drop them all once there is a manifest.
`Reviver` enters the scan as stalled, and adds the records as a store would. A series' whole segments come back from their manifests. A scan whose name has been taken since comes back under another.

A file beside the pack was weighed. It would have needed its own checksums, repair and drains, and a peer would have had to reach the ledger. A leader of 0.9.0 takes a sidecar for an uncommitted blob, so no format changes.

A model that tested the fix from outside found five faults. A re-run knew its original only by name, and so could be re-run from a namesake's frames: ids are now compared. A renamed series' segments kept the old name.
A long series lost its report, which is now in its declaration. And nothing wrote the measured angles that 0.9.0 had saved: the audit at a scan's first stall does.
A frame that got 503 left its slot in doubt if other pixels won it later. A store now remembers such frames, and saves the winner. That leaves a winner that goes through another store, until an audit drops the loser.
Preferring the frame with two copies would give wrong pixels if a store's disk was lost with the ledger.
A model that reviewed the tests found that a declaration could count on a store that had been drained meanwhile. The commit now checks the sidecars' holders too (`tests/system/test_drains.py`).

**Cost.** One more synced write for each scan on each store that takes its frames, and a drop at its end. Slices outside whole segments are computed again, perhaps in another order. The tail counts from the rebuild. A frame that was never answered may come back as saved. A slot with two frames and no recorded winner stays unsaved, and is named. Unfinished re-runs do not come back.

**Tests.** `tests/system/test_reviving.py`.
