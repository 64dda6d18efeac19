# Bugs

Each entry tells of one bug found since 0.7.0: who found it, how it showed, its cause, its fix and its test.
[Earlier ones](../bugs.md) share a page.
The areas are rough. `python -m journal.bugs.index` writes this list.

## Admission, deadlines and workers

- [a-step-that-took-no-time](admission/a-step-that-took-no-time.md): A step that took no time failed its task
- [accepted-without-a-forecast](admission/accepted-without-a-forecast.md): A scan was accepted when its forecast failed
- [admission-misjudges-starved-stores](admission/admission-misjudges-starved-stores.md): Admission misjudges stores that are short of CPU
- [admission-storm](admission/admission-storm.md): Behind 190 re-runs, a refusal took over a second
- [angles-outside-a-workers-budget](admission/angles-outside-a-workers-budget.md): Scans with very many angles took a worker far beyond its memory
- [archived-scan-gets-a-false-tail](admission/archived-scan-gets-a-false-tail.md): A scan that was found in the archive got a false tail
- [bad-luck-at-a-scans-end](admission/bad-luck-at-a-scans-end.md): A lost worker or a late frame at a scan's end made it late
- [borrowed-memory-is-taken-back](admission/borrowed-memory-is-taken-back.md): A scan that counted on borrowing memory was late
- [burst-outruns-its-own-refusals](admission/burst-outruns-its-own-refusals.md): A second sender's burst outran its own refusals
- [busy-leader-deposed](admission/busy-leader-deposed.md): A leader that was only busy lost the lead
- [crashed-worker-delays-a-verdict](admission/crashed-worker-delays-a-verdict.md): A failing scan waited two minutes for a worker that had crashed
- [crowd-of-viewers-refused](admission/crowd-of-viewers-refused.md): A healthy store refused a crowd of viewers
- [damaged-scratch](admission/damaged-scratch.md): What came back from a worker's scratch disk was trusted
- [deadline-reported-kept](admission/deadline-reported-kept.md): A missed deadline was reported as kept
- [detector-breaks-its-forecast](admission/detector-breaks-its-forecast.md): A detector that was too fast, or stalled, cost a deadline
- [false-and-hidden-refusals](admission/false-and-hidden-refusals.md): The warning of overload and the list of refusals were untrue
- [faulty-workers-slice](admission/faulty-workers-slice.md): A faulty worker's slice is published
- [fitting-scans-refused](admission/fitting-scans-refused.md): Scans that would fit are refused
- [forecasts-left-open](admission/forecasts-left-open.md): Two forecasts that were left as they are
- [forks-outgrow-the-container](admission/forks-outgrow-the-container.md): A worker's forks kept memory that the worker then took again
- [full-stores-taken-for-a-slow-link](admission/full-stores-taken-for-a-slow-link.md): Full stores were taken for a slow link
- [helix-costs](admission/helix-costs.md): A valid helix froze the leader, silenced workers and took all their memory
- [hung-archive-blocks-late](admission/hung-archive-blocks-late.md): A re-run from an archive that hangs was called blocked only after 22 s
- [kept-deadline-called-missed](admission/kept-deadline-called-missed.md): A kept deadline is called missed if the leader dies just after the last slice
- [late-frame-deadlocks-the-workers](admission/late-frame-deadlocks-the-workers.md): One late frame of a series deadlocked the workers
- [late-frame-hides-skipped-blanks](admission/late-frame-hides-skipped-blanks.md): Sums were finished under other settings than they were begun with
- [late-projections-cannot-be-picked](admission/late-projections-cannot-be-picked.md): Projections from 100,000 on could not be picked
- [late-rows-of-the-cuts-wait-half-a-minute](admission/late-rows-of-the-cuts-wait-half-a-minute.md): Late rows of the cuts waited half a minute
- [later-scan-takes-memory](admission/later-scan-takes-memory.md): A later scan kept an earlier one out of the workers' memory
- [leader-accepts-more-than-it-can-handle](admission/leader-accepts-more-than-it-can-handle.md): The leader accepted more than it could handle
- [lender-redoes-before-borrower](admission/lender-redoes-before-borrower.md): A scan that borrows memory waits while its lender makes its sums again
- [margins-miscounted](admission/margins-miscounted.md): Margins were counted too seldom for a sweep, and too often for the link
- [picking-all-projections-stops-sketches](admission/picking-all-projections-stops-sketches.md): A scan that picked all its projections had no sketches
- [probe-divides-by-zero](admission/probe-divides-by-zero.md): A worker's probe could divide by zero
- [readers-make-scans-late](admission/readers-make-scans-late.md): Readers of single slices, and previews, made queued scans late
- [readers-starve-on-a-crowded-machine](admission/readers-starve-on-a-crowded-machine.md): Readers starved on a crowded machine, for scans that gained nothing
- [refusals-wait-behind-readers](admission/refusals-wait-behind-readers.md): On crowded cores, a refusal waited behind its group's readers
- [refused-join-retried-for-ever](admission/refused-join-retried-for-ever.md): A last layer that was refused was sent again for ever
- [restarted-leader-jumps-the-queue](admission/restarted-leader-jumps-the-queue.md): A restarted leader took the lead before a standby that was ready
- [restarted-stores-lose-their-parts](admission/restarted-stores-lose-their-parts.md): Slices went whole though their stores had the early parts
- [resumed-scan-never-finishes](admission/resumed-scan-never-finishes.md): A scan that stalled and resumed never finished
- [resumed-scans-keep-others-out](admission/resumed-scans-keep-others-out.md): A group's resumed scans exceeded its share, and kept every other group out
- [room-that-two-need](admission/room-that-two-need.md): Room that two scans need
- [rows-that-kill-workers](admission/rows-that-kill-workers.md): A scan that crashed its workers went on killing each next one
- [rush-behind-full-link](admission/rush-behind-full-link.md): A rush behind a full link made accepted scans late
- [rush-on-slow-disks](admission/rush-on-slow-disks.md): A rush on slow disks delayed earlier scans
- [scan-declared-early-is-late](admission/scan-declared-early-is-late.md): A scan that is declared early could be late
- [scan-kills-whole-containers](admission/scan-kills-whole-containers.md): A scan that killed whole containers never failed
- [scan-too-large-for-workers-left](admission/scan-too-large-for-workers-left.md): A scan that fitted no remaining worker said that it was about to finish
- [scattered-bad-frames-slow-a-worker-for-hours](admission/scattered-bad-frames-slow-a-worker-for-hours.md): Bad frames that differ from row to row slowed workers almost to a stop
- [second-pass-misses-the-deadline](admission/second-pass-misses-the-deadline.md): A re-run that was summed twice missed its deadline
- [shared-flats-refused-beside-three-scans](admission/shared-flats-refused-beside-three-scans.md): One shared set of flats was refused beside three scans, or for `rod2` beside `rod`
- [short-job-refused-beside-a-slow-scan](admission/short-job-refused-beside-a-slow-scan.md): A short job was refused beside a slow scan that filled the memory
- [short-memory-makes-a-rush-late](admission/short-memory-makes-a-rush-late.md): A rush onto workers that are short of memory can be late
- [short-scan-of-a-pin-refused](admission/short-scan-of-a-pin-refused.md): A short scan of a thin pin was refused for its angles
- [slow-detectors-make-admission-slow](admission/slow-detectors-make-admission-slow.md): Beside many slow detectors, each acceptance held up the leader
- [slow-retake-completes-mixed](admission/slow-retake-completes-mixed.md): A slow retake completed a mixture, and a mixture's verdict got lost
- [slow-scan-locks-idle-cluster](admission/slow-scan-locks-idle-cluster.md): A slow scan made an idle cluster refuse others
- [slow-uplinks-have-no-pace](admission/slow-uplinks-have-no-pace.md): Workers whose slices took very long were not backed up
- [small-frames-outgrow-their-room](admission/small-frames-outgrow-their-room.md): Small frames outgrew the room that was kept for them
- [small-scans-look-slow](admission/small-scans-look-slow.md): Small scans made workers and stores look slow
- [spilled-scan-thrashes](admission/spilled-scan-thrashes.md): A scan on disk thrashed in the exact pass
- [stalled-scan-loses-its-room](admission/stalled-scan-loses-its-room.md): A stalled scan lost its room on the stores, and stranded a later scan
- [step-values-stop-the-cluster](admission/step-values-stop-the-cluster.md): A step's values stopped the workers or the leader
- [steps-outside-the-queue](admission/steps-outside-the-queue.md): Steps and their trials ran outside the queue and the memory budget
- [stores-named-limit-without-workers](admission/stores-named-limit-without-workers.md): The stores were named as the limit while a scan had no worker
- [stragglers-never-backed-up](admission/stragglers-never-backed-up.md): Some stragglers were never backed up
- [strangers-stall-a-node](admission/strangers-stall-a-node.md): Callers with no token stalled a node, or used up its files
- [tail-across-clocks](admission/tail-across-clocks.md): A tail that spans a takeover is off by the difference of two wall clocks
- [tail-is-null-after-a-partition](admission/tail-is-null-after-a-partition.md): A tail was null after a partition and a takeover
- [takeover-kills-steps](admission/takeover-kills-steps.md): A takeover killed the processes of running steps
- [two-drafts-in-one-room](admission/two-drafts-in-one-room.md): Two drafts could get the same room in a pack
- [two-promises-were-narrowed](admission/two-promises-were-narrowed.md): Two promises on overload had been narrowed
- [uneven-shares-after-a-late-frame](admission/uneven-shares-after-a-late-frame.md): Uneven shares made a scan late when a frame came last
- [unforeseen-work-goes-first](admission/unforeseen-work-goes-first.md): Work that no forecast had kept its scan's place
- [unreachable-lender-blocks-later-scans](admission/unreachable-lender-blocks-later-scans.md): One scan's lender held up the whole spool
- [up-refuses-shared-archive-folder](admission/up-refuses-shared-archive-folder.md): `up` refused a first archive in a folder that another cluster uses
- [waiting-scan-called-blocked](admission/waiting-scan-called-blocked.md): Progress was judged by projections alone
- [waiting-surplus-makes-workers-late](admission/waiting-surplus-makes-workers-late.md): A worker was called late while a fast sender's surplus waited its turn
- [worker-exits-by-itself](admission/worker-exits-by-itself.md): A worker exits by itself if it cannot compute

## Detector bridges and their spools

- [any-answer-passed-a-lender-over](bridges/any-answer-passed-a-lender-over.md): An expired certificate made a bridge forget its darks
- [bluesky-drops-runs](bridges/bluesky-drops-runs.md): The Bluesky callback dropped runs, and ended plans
- [bluesky-pairs-wrongly](bridges/bluesky-pairs-wrongly.md): The Bluesky callback mixed cameras, and gave frames the wrong angles
- [bluesky-reads-other-pixels](bridges/bluesky-reads-other-pixels.md): The Bluesky callback saved other pixels than the file's
- [braking-taken-for-an-ignored-trigger](bridges/braking-taken-for-an-ignored-trigger.md): Sound fly scans were said to have ignored a trigger
- [bridge-keeps-to-replaced-stores](bridges/bridge-keeps-to-replaced-stores.md): A bridge never learnt of stores that were replaced in mid-scan
- [damaged-state-strands-spool](bridges/damaged-state-strands-spool.md): One flipped bit stranded a whole spool
- [dectris-break-overtakes-messages](bridges/dectris-break-overtakes-messages.md): A break in the connection overtook the messages before it
- [dectris-closing-flats-go-astray](bridges/dectris-closing-flats-go-astray.md): A Dectris scan's closing flats went to the next scan
- [dectris-equal-counts](bridges/dectris-equal-counts.md): Unmarked Dectris darks became flats if there were as many of each
- [dectris-flats-is-none](bridges/dectris-flats-is-none.md): The Dectris bridge logged "--flats is None"
- [dectris-images-in-wrong-slots](bridges/dectris-images-in-wrong-slots.md): Dectris images got the wrong kind or angle, or none
- [dectris-invalid-images](bridges/dectris-invalid-images.md): A Dectris image that was marked invalid became a projection
- [dectris-lost-darks-taken-as-zero](bridges/dectris-lost-darks-taken-as-zero.md): A Dectris scan that had lost all its darks got a dark level of zero
- [dectris-short-retake-is-mixed](bridges/dectris-short-retake-is-mixed.md): A short retake of Dectris flats was mixed with the old ones
- [dectris-still-replaces-flats](bridges/dectris-still-replaces-flats.md): An unmarked still image of the sample replaces the flats
- [dectris-stills-push-out-references](bridges/dectris-stills-push-out-references.md): Twenty still images pushed out the darks and flats
- [dectris-stop-cuts-an-image](bridges/dectris-stop-cuts-an-image.md): A clean restart cut off the Dectris image that was on the wire
- [dectris-stop-loses-an-image](bridges/dectris-stop-loses-an-image.md): A clean restart lost a Dectris image
- [dectris-stop-on-a-busy-link](bridges/dectris-stop-on-a-busy-link.md): A clean stop lost Dectris images if the link was never idle
- [dectris-true-flats-taken-for-a-still](bridges/dectris-true-flats-taken-for-a-still.md): The true flats of a weak sample were set aside as a still image
- [dectris-unmarked-kinds](bridges/dectris-unmarked-kinds.md): Unmarked Dectris flats became darks
- [false-loss-after-a-kill](bridges/false-loss-after-a-kill.md): A bridge that had been killed reported saved frames as missing
- [full-spool-disk-forgets-previous](bridges/full-spool-disk-forgets-previous.md): After a full spool disk, `previous` lent older flats
- [ignored-trigger-among-uneven-stamps](bridges/ignored-trigger-among-uneven-stamps.md): Uneven stamps hid an ignored trigger, and slow ones passed for one
- [ignored-trigger-excused-by-rounded-stamps](bridges/ignored-trigger-excused-by-rounded-stamps.md): Rounded stamps excused an ignored trigger
- [ignored-trigger-hidden-by-speed-ripple](bridges/ignored-trigger-hidden-by-speed-ripple.md): A ripple in the stage's speed hid an ignored trigger
- [ignored-trigger-with-no-doubt](bridges/ignored-trigger-with-no-doubt.md): An ignored trigger could shift angles with no doubt, and a coarse clock cost sound scans
- [kept-scan-gets-next-starts-settings](bridges/kept-scan-gets-next-starts-settings.md): A scan in the spool got the next start's centre, flats or group
- [killed-pva-bridge-loses-places](bridges/killed-pva-bridge-loses-places.md): A killed pvAccess bridge left its latest projections without a place
- [live-view-fills-the-spool](bridges/live-view-fills-the-spool.md): Live view could fill the spool's disk
- [old-spool-drops-previous-darks](bridges/old-spool-drops-previous-darks.md): A scan in a spool of 0.7.0 got a dark level of zero
- [power-cut-takes-five-seconds](bridges/power-cut-takes-five-seconds.md): A power cut took a bridge's last five seconds
- [previous-follows-delivery](bridges/previous-follows-delivery.md): A bridge's `previous` lent another scan's flats
- [pva-break-leaves-no-trace](bridges/pva-break-leaves-no-trace.md): A pvAccess bridge carried on across a lost connection
- [pva-counter-reset](bridges/pva-counter-reset.md): One reset of the camera's counter shifted a scan's angles
- [pva-early-edit-drops-darks](bridges/pva-early-edit-drops-darks.md): An early edit took a scan's darks away
- [pva-frames-dropped-as-live-view](bridges/pva-frames-dropped-as-live-view.md): The pvAccess bridge dropped scans as live view, and gave live view slots
- [pva-frames-out-of-order](bridges/pva-frames-out-of-order.md): Swapped pvAccess frames shifted a scan's angles
- [pva-ignored-trigger](bridges/pva-ignored-trigger.md): One ignored trigger shifted every later angle
- [pva-leading-darks-after-live-view](bridges/pva-leading-darks-after-live-view.md): Leading darks were set aside if they closely followed live view
- [pva-name-server-reconnects-late](bridges/pva-name-server-reconnects-late.md): With a name server, the pvAccess bridge came back 10 s late
- [pva-next-scans-helix](bridges/pva-next-scans-helix.md): A running scan got the next scan's helix
- [pva-next-start-stalls-sound-scan](bridges/pva-next-start-stalls-sound-scan.md): A sound scan with a late frame stalled if the next began at once
- [pva-one-closing-flat-stalls](bridges/pva-one-closing-flat-stalls.md): A scan with a single closing flat stalled
- [pva-restart-strands-its-darks](bridges/pva-restart-strands-its-darks.md): A clean restart just after a scan's flats left the scan in the spool
- [pva-scans-taken-while-tomoscan-was-away](bridges/pva-scans-taken-while-tomoscan-was-away.md): Scans that were taken while tomoscan was out of reach
- [pva-skewed-clock-refuses-scan](bridges/pva-skewed-clock-refuses-scan.md): A camera's wrong clock can send a sound scan to `aside/`
- [pva-slow-live-view-completes-scan](bridges/pva-slow-live-view-completes-scan.md): Slow live view completed a step scan
- [pva-start-forgets-an-edit](bridges/pva-start-forgets-an-edit.md): A pvAccess bridge that started during a scan took the next scan's angles
- [pva-streams-with-two-readings](bridges/pva-streams-with-two-readings.md): pvAccess streams that have two readings
- [read-only-spool-lends-old-flats](bridges/read-only-spool-lends-old-flats.md): After a read-only spool disk, `previous` lent older flats
- [restarted-bridge-reports-a-lost-scan](bridges/restarted-bridge-reports-a-lost-scan.md): A restarted bridge reported a scan as lost that it had saved
- [saved-frames-file-called-lost](bridges/saved-frames-file-called-lost.md): A delivered frame was called lost, since its file was erased late
- [scan-missed-before-the-first-frame](bridges/scan-missed-before-the-first-frame.md): A pvAccess bridge missed a scan before its first frame, "with no loss"
- [scan-stays-in-the-spool](bridges/scan-stays-in-the-spool.md): A scan stayed in the spool for ever, or blocked all later ones
- [scans-option-runs-on-in-an-outage](bridges/scans-option-runs-on-in-an-outage.md): `--scans N` took more scans during an outage
- [spool-loses-frames-to-its-disk](bridges/spool-loses-frames-to-its-disk.md): A bridge let frames go when its disk failed for a moment
- [spool-small-faults](bridges/spool-small-faults.md): Three faults round the spool
- [tomoscan-reconnects](bridges/tomoscan-reconnects.md): A reconnection to tomoscan stalled a sound scan
- [waiting-scans-stranded-by-options](bridges/waiting-scans-stranded-by-options.md): Options kept a sound scan in the spool

## Tests, the checker and benchmarks

- [check-fails-for-a-coordinator](checks/check-fails-for-a-coordinator.md): The deployment manual's check failed on every machine with a coordinator
- [checker-changes-its-environment](checks/checker-changes-its-environment.md): The checker broke its own run
- [checks-on-crowded-cores](checks/checks-on-crowded-cores.md): Why two kinds of check failed now and then
- [crash-test-races-its-signal](checks/crash-test-races-its-signal.md): The test of a crashing scan raced its own signal
- [history-benchmark-never-ends](checks/history-benchmark-never-ends.md): `benchmarks.history` never ended
- [test-exposure-after-flats](checks/test-exposure-after-flats.md): A long test exposure after the flats replaces them
- [test-read-figures-early](checks/test-read-figures-early.md): A test read the workers' figures before they were reported
- [tests-that-did-not-wait](checks/tests-that-did-not-wait.md): More tests that could fail by chance
- [tests-that-fail-by-chance](checks/tests-that-fail-by-chance.md): Tests of real clusters that failed by chance
- [timeouts-after-a-loss-of-power](checks/timeouts-after-a-loss-of-power.md): Requests timed out for a minute after a loss of power
- [two-tests-depend-on-chance](checks/two-tests-depend-on-chance.md): Two tests depended on chance
- [unit-tests-that-fail-by-chance](checks/unit-tests-that-fail-by-chance.md): Tests of one process that failed by chance
- [web-test-reads-chart-once](checks/web-test-reads-chart-once.md): A test of the cluster page read a chart once, after waiting for a rounded figure

## Clients, viewers, exports and access

- [answers-break-the-rfcs](clients/answers-break-the-rfcs.md): Answers broke four small rules of HTTP
- [broken-heads-and-crawling-readers](clients/broken-heads-and-crawling-readers.md): A store kept broken requests and crawling readers
- [call-outlives-its-session](clients/call-outlives-its-session.md): A store that was stopping logged a traceback
- [call-races-close](clients/call-races-close.md): A call that raced `Client.close()` hung for ever
- [cancelled-frame-is-still-read](clients/cancelled-frame-is-still-read.md): A cancelled `put_frame` still read its pixels
- [cancelled-put-saves-the-reused-buffer](clients/cancelled-put-saves-the-reused-buffer.md): A cancelled `put_frame` saved what its buffer held later
- [client-hangs-after-fork](clients/client-hangs-after-fork.md): A `Client` hung in a forked child, or in its own callback
- [conda-pins-view-cache](clients/conda-pins-view-cache.md): Under conda-forge's Python the kernel could not take the viewers' cache back
- [convoy-mixes-answers](clients/convoy-mixes-answers.md): Frames that were handled together got each other's answers
- [cut-off-home](clients/cut-off-home.md): A store that could not serve viewers kept getting them
- [distant-sender-starves-others](clients/distant-sender-starves-others.md): A distant or impatient sender kept a later group out of idle stores
- [dry-runs-urls-mix-a-scan](clients/dry-runs-urls-mix-a-scan.md): A dry run's URLs let a second acquisition into a scan
- [expired-certificate-passes-as-safe](clients/expired-certificate-passes-as-safe.md): A store whose certificate had expired passed as a spare
- [expired-leader-keeps-the-lead](clients/expired-leader-keeps-the-lead.md): A leader whose certificate had expired stopped every client
- [export-deletes-users-files](clients/export-deletes-users-files.md): A resumed export deleted the user's own files
- [export-misses-acknowledged-frames](clients/export-misses-acknowledged-frames.md): An export left out frames that had just been acknowledged
- [export-needs-the-originals-archive](clients/export-needs-the-originals-archive.md): A re-run of a series could not be exported while the archive was away
- [export-refuses-numpy-numbers](clients/export-refuses-numpy-numbers.md): An export failed for NumPy's numbers
- [export-vouches-for-unread-pixels](clients/export-vouches-for-unread-pixels.md): An export vouched for pixels that might not be on the disk
- [exports-that-misled](clients/exports-that-misled.md): `watch` vouched for a stale export, and smaller faults of exports
- [fast-sender-loses-its-place](clients/fast-sender-loses-its-place.md): A scan that was still sending could lose its place
- [files-that-differ-in-the-middle](clients/files-that-differ-in-the-middle.md): Two files that differed only in their middle frames were one acquisition
- [final-answers-for-passing-faults](clients/final-answers-for-passing-faults.md): A repeat got 410, and a passing fault a final 409
- [first-fixes-to-files-and-exports](clients/first-fixes-to-files-and-exports.md): The first fixes to files and exports broke other cases
- [hdf5-export-swallows-write-error](clients/hdf5-export-swallows-write-error.md): An HDF5 export lost a write error, or crashed on it
- [incomplete-is-not-the-first-warning](clients/incomplete-is-not-the-first-warning.md): A result that lacks frames did not say so first
- [keep-does-half-of-its-list](clients/keep-does-half-of-its-list.md): `keep` did half of its list, and did not say so
- [large-authority-breaks-reads](clients/large-authority-breaks-reads.md): With a system's bundle as the authority, large slices could not be read
- [link-answers-after-410](clients/link-answers-after-410.md): A link gave voxels after its scan had got 410
- [manual-on-facility-certificates](clients/manual-on-facility-certificates.md): The manual asked for too little with the facility's certificates
- [measured-angles-freeze-previews](clients/measured-angles-freeze-previews.md): Previews with measured angles were zeros, or froze
- [new-leader-calls-nodes-down](clients/new-leader-calls-nodes-down.md): A new leader called nodes down or unknown
- [old-token-outlives-change-of-secret](clients/old-token-outlives-change-of-secret.md): The old operator's token fetched tokens of the new secret
- [one-group-uses-up-a-node](clients/one-group-uses-up-a-node.md): One group could use up a node
- [openapi-lacks-parts-of-interface](clients/openapi-lacks-parts-of-interface.md): The OpenAPI document lacked parts of the interface
- [operators-links-and-token](clients/operators-links-and-token.md): The operator's links could not be ended, and its token went to the stores
- [outputs-and-their-records](clients/outputs-and-their-records.md): An output stood beside another run's recipe, or was vouched for as another volume
- [overview-gave-nan-for-rows-that-came](clients/overview-gave-nan-for-rows-that-came.md): An overview gave NaN for rows that had come
- [overview-kills-workers](clients/overview-kills-workers.md): Previews were outside the worker's memory and the link's allowance
- [packed-link-too-long](clients/packed-link-too-long.md): The link of a packed read was too long for nginx
- [page-acts-on-what-it-does-not-show](clients/page-acts-on-what-it-does-not-show.md): The page acted on another volume, row or value than it showed
- [page-gives-up-in-a-takeover](clients/page-gives-up-in-a-takeover.md): The page gave up in a takeover from a silent leader
- [pages-mislead](clients/pages-mislead.md): The page showed a wrong picture, row or state
- [paused-readers-give-up](clients/paused-readers-give-up.md): The leader kept readers waiting until they gave up
- [paused-viewing-process](clients/paused-viewing-process.md): Viewers were sent to a store whose viewing process was paused
- [pick-becomes-skips](clients/pick-becomes-skips.md): A pick became skips, and skips kept a slice's width
- [poll-gets-another-tokens-refusal](clients/poll-gets-another-tokens-refusal.md): A token in force got the 401 of a revoked one
- [preview-overwrites-a-result](clients/preview-overwrites-a-result.md): `preview` replaced an exported volume, whose metadata then vouched for it
- [previews-take-the-cores](clients/previews-take-the-cores.md): A later scan's previews delayed an earlier scan
- [reader-cut-from-one-store](clients/reader-cut-from-one-store.md): A reader who could not reach one store got no volume
- [reader-takes-the-link](clients/reader-takes-the-link.md): A later scan's reader took the link
- [readers-hold-up-a-lone-connection](clients/readers-hold-up-a-lone-connection.md): Readers held up a sender with one connection
- [rebuild-after-a-handover](clients/rebuild-after-a-handover.md): A rebuild after a handover recorded the earlier sender's frames
- [rows-export-turns-dark-frames-blank](clients/rows-export-turns-dark-frames-blank.md): The exported frames of some rows gave other slices
- [secrets-within-reach](clients/secrets-within-reach.md): Four smaller gaps in access
- [settings-merged-and-compared-apart](clients/settings-merged-and-compared-apart.md): Settings were merged and compared in several ways
- [sketches-held-up-the-cuts](clients/sketches-held-up-the-cuts.md): A running scan without a centre got no cuts
- [slow-links-taken-for-outages](clients/slow-links-taken-for-outages.md): `submit` and `export` gave up on a slow but sound link
- [slow-region-taken-for-silence](clients/slow-region-taken-for-silence.md): The client gave up on a region that was still being decoded
- [slurm-job-without-mem-per-node](clients/slurm-job-without-mem-per-node.md): A Slurm job with `--mem-per-cpu` started no worker
- [small-frame-outlives-revocation](clients/small-frame-outlives-revocation.md): A request that waited for its turn was carried out after its token's revocation
- [stack-blends-unlit-rows](clients/stack-blends-unlit-rows.md): A stack had dark bands at its seams
- [stack-cannot-correct-to-a-smaller-overlap](clients/stack-cannot-correct-to-a-smaller-overlap.md): A stack's height could not be corrected to a much smaller overlap
- [stack-goes-by-four-slices](clients/stack-goes-by-four-slices.md): `export --stack` went by four slices of an overlap
- [stack-sized-for-the-plan](clients/stack-sized-for-the-plan.md): Dropped frames shifted all later angles in a stack that was sized for the plan
- [stack-skips-its-check-beside-unlit-rows](clients/stack-skips-its-check-beside-unlit-rows.md): A stack's offset went unchecked beside unlit rows
- [stack-trusts-empty-overlaps](clients/stack-trusts-empty-overlaps.md): `export --stack` took air, noise and repeats for evidence
- [standby-skips-the-leaders-checks](clients/standby-skips-the-leaders-checks.md): A standby skipped the leader's checks, and requests outlived a revocation
- [status-hides-what-it-knows](clients/status-hides-what-it-knows.md): `status` and the page hid a loss, a refusal, and pictures
- [tensorstore-cannot-read-links](clients/tensorstore-cannot-read-links.md): tensorstore could not read a link
- [threads-share-an-acquisition](clients/threads-share-an-acquisition.md): Two threads of a client shared an acquisition, and a wait spun
- [token-returns-with-its-id](clients/token-returns-with-its-id.md): A revoked token came back when its id was used again
- [two-senders-mix-one-scan](clients/two-senders-mix-one-scan.md): Two acquisitions under one name could complete one scan
- [two-wrong-numbers-in-metadata](clients/two-wrong-numbers-in-metadata.md): An incomplete re-run's `left_out`, and a cropped sweep's `first_row`, were wrong
- [unclosed-client-crashes](clients/unclosed-client-crashes.md): A script that left its client open could crash at its end
- [undocumented-answers](clients/undocumented-answers.md): Awkward requests got undocumented answers
- [viewing-keeps-what-it-served](clients/viewing-keeps-what-it-served.md): The viewing process kept what it had served
- [viewing-parent-never-returns](clients/viewing-parent-never-returns.md): A store whose children were killed never served a viewer again
- [views-wait-for-each-other](clients/views-wait-for-each-other.md): One hung store or archive stalled the views of sound data
- [zarr-2-reads-zeros](clients/zarr-2-reads-zeros.md): zarr-python 2 reads zeros while a link's coordinator is down

## The engine, the centre and the report

- [a-30th-of-the-noise](engine/a-30th-of-the-noise.md): Rounding and a late centre could exceed a 30th of the noise
- [advice-makes-slices-worse](engine/advice-makes-slices-worse.md): Following the report's advice made slices worse
- [afterglow-taken-for-a-sample](engine/afterglow-taken-for-a-sample.md): Darks with a fading afterglow were refused as projections
- [binning-hides-saturation](engine/binning-hides-saturation.md): Binning hid a 12-bit camera's saturation
- [blocked-views-spoil-the-centre](engine/blocked-views-spoil-the-centre.md): Blocked views spoilt the centre, although the sums left them out
- [bold-details-hide-the-axis](engine/bold-details-hide-the-axis.md): Sheets, furnaces and opaque inclusions got a wrong centre, often with no doubt
- [center-guess-stops-small-previews](engine/center-guess-stops-small-previews.md): A guessed centre stopped small previews
- [centre-behind-stripes](engine/centre-behind-stripes.md): A centre behind stripes or a furnace was wrong with no doubt
- [centres-without-detail](engine/centres-without-detail.md): The search gave wrong centres with no doubt, in six ways
- [centring-loose-grains](engine/centring-loose-grains.md): The move for loose grains was wrong
- [closing-flats-held-up-the-report](engine/closing-flats-held-up-the-report.md): Closing flats held up the report, and filled the workers' memory
- [closing-flats-jam-staging](engine/closing-flats-jam-staging.md): Closing flats filled the staging room, and no projection was fetched
- [closing-flats-run-backwards](engine/closing-flats-run-backwards.md): Closing flats were followed backwards, or miscounted
- [corrected-data-judged-again](engine/corrected-data-judged-again.md): Corrected data went back into the sum as raw frames
- [damaged-leading-flat-stalls](engine/damaged-leading-flat-stalls.md): A damaged leading flat stalled its scan
- [deliver-lends-across-groups](engine/deliver-lends-across-groups.md): `bridge deliver` lent one group's flats to another's scans
- [direct-writes-to-large-sectors](engine/direct-writes-to-large-sectors.md): A disk with large sectors refused every large frame
- [falling-beam-called-unmirrored](engine/falling-beam-called-unmirrored.md): A wide porous sample is `unmirrored` in a beam that falls
- [falling-beam-hid-a-moving-sample](engine/falling-beam-hid-a-moving-sample.md): A falling beam silenced the warning about a sample that moved
- [far-stripes-wrap-into-the-circle](engine/far-stripes-wrap-into-the-circle.md): Stripes far outside the circle drew rings in it
- [firefox-reports-an-aborted-answer](engine/firefox-reports-an-aborted-answer.md): Firefox reported an error when an answer was cut off
- [flats-before-a-plain-sample](engine/flats-before-a-plain-sample.md): A file whose flats led a wide, plain sample passed
- [flats-of-another-exposure](engine/flats-of-another-exposure.md): Flats of another exposure were thought to give wrong values
- [flats-of-another-sender](engine/flats-of-another-sender.md): One sender's projections completed a scan with another's flats
- [flats-show-a-faint-sample](engine/flats-show-a-faint-sample.md): Flats that showed a faint, wide sample spoiled slices with no warning
- [flickering-beam-stops-cluster](engine/flickering-beam-stops-cluster.md): A scan with many left-out frames stopped the cluster
- [found-centre-off-detector](engine/found-centre-off-detector.md): A centre beside the detector killed every worker, and then no coordinator could lead
- [frames-without-flats-refused](engine/frames-without-flats-refused.md): A scan that never got its flats could not export its frames
- [half-published-scan-never-ends-after-an-upgrade](engine/half-published-scan-never-ends-after-an-upgrade.md): A half published scan never ended after the engine's version changed
- [hardening-on-flats-of-another-exposure](engine/hardening-on-flats-of-another-exposure.md): Beam hardening worked on flats of another exposure
- [held-scan-gets-old-flats](engine/held-scan-gets-old-flats.md): A held scan got old flats after 50 later scans
- [helix-with-a-drift](engine/helix-with-a-drift.md): A helix's drift, sweeps and warnings
- [hung-scratch-disk](engine/hung-scratch-disk.md): A worker whose scratch disk hung never computed again
- [jumps-were-summed](engine/jumps-were-summed.md): Partly blocked views and some runs of flats were summed
- [late-rings-decide-otherwise](engine/late-rings-decide-otherwise.md): Late rings decided otherwise than the exact pass
- [late-rings-ignore-filled-pixels](engine/late-rings-ignore-filled-pixels.md): Late ring removal drew an arc where a pixel had been filled
- [late-rings-with-a-sharp-filter](engine/late-rings-with-a-sharp-filter.md): With `sharp`, late rings were off by up to 0.13 of the noise
- [lender-without-darks](engine/lender-without-darks.md): A re-run with another scan's flats lost its darks
- [live-report-differs](engine/live-report-differs.md): A live scan's report was not that of `reconstruct`
- [lost-beam-passes-for-the-sample](engine/lost-beam-passes-for-the-sample.md): A noisy scan that lost its beam is refused, with the advice to skip its good projections
- [lost-darks-taken-as-zero](engine/lost-darks-taken-as-zero.md): A scan that had lost its darks got a dark level of zero
- [many-flats-among-projections](engine/many-flats-among-projections.md): A long run of flats among the first projections was kept, and the report named the good ones
- [neighbours-flats-taken-again](engine/neighbours-flats-taken-again.md): A scan got flats that had another scan's number
- [noise-taken-too-high](engine/noise-taken-too-high.md): Late corrections went by more noise than there was
- [npy-header-in-threads](engine/npy-header-in-threads.md): Reading a picture's header could fail in threads
- [old-centre-and-darks-lent](engine/old-centre-and-darks-lent.md): After a read-only spool disk, `previous` lends an older centre and older darks
- [periodic-samples-get-wrong-centre](engine/periodic-samples-get-wrong-centre.md): Layers and arrays got a wrong centre with no doubt, and the report advised it
- [phase-scan-never-finishes](engine/phase-scan-never-finishes.md): A scan with margins never finished if its tasks were lower than the margin
- [phase-sweep-before-finalize](engine/phase-sweep-before-finalize.md): A rising sweep of phase retrieval failed until an upgrade was finalised
- [phase-sweep-kills-workers](engine/phase-sweep-kills-workers.md): Tasks took more memory than was planned for them
- [plates-flats-and-far-heights](engine/plates-flats-and-far-heights.md): Sound plates and flats were blamed, and a stack kept a height that was far off
- [range-stretches-over-a-stopped-scan](engine/range-stretches-over-a-stopped-scan.md): `--angle-range` stretches over a scan that stopped early
- [repeated-exposures-lose-their-weight](engine/repeated-exposures-lose-their-weight.md): An encoder's jitter threw away most repeated exposures
- [replaced-step-keeps-its-old-process](engine/replaced-step-keeps-its-old-process.md): A step that was replaced under the same version gave slices that their recipe did not name
- [report-blames-pins-plates-and-flats](engine/report-blames-pins-plates-and-flats.md): The report blamed sound pins, plates, flats and centres
- [report-misses-faint-faults](engine/report-misses-faint-faults.md): The report missed faults near the noise, and blamed sound flats
- [report-waits-for-a-missing-flat](engine/report-waits-for-a-missing-flat.md): A scan that lacked one flat or dark had an empty report
- [reuse-takes-skipped-flats](engine/reuse-takes-skipped-flats.md): Borrowed flats included those that the lender skips
- [ring-removal-ate-shifted-walls](engine/ring-removal-ate-shifted-walls.md): Ring removal ate walls and wires
- [ring-removal-splits-a-tube](engine/ring-removal-splits-a-tube.md): Ring removal cut a crack into a tube beside the axis
- [ring-strength-changes-grains](engine/ring-strength-changes-grains.md): A ring strength over 1 changed grains near the axis
- [running-report-freezes](engine/running-report-freezes.md): A running scan's report froze
- [short-lines-of-a-sweep](engine/short-lines-of-a-sweep.md): A sweep of very short lines was forecast far too short
- [shuffled-angles-behind-a-starved-sample](engine/shuffled-angles-behind-a-starved-sample.md): Shuffled angles passed behind a wide sample that lets a few counts through
- [signals-and-output-of-steps](engine/signals-and-output-of-steps.md): A stop failed a scan, a pool hung, and a step's output broke the log
- [sound-flats-refused-as-mixed-up](engine/sound-flats-refused-as-mixed-up.md): Sound flats were refused as showing the sample, and the advice made slices worse
- [swaying-stripes-taken-for-disorder](engine/swaying-stripes-taken-for-disorder.md): A dense rod with interlaced angles was refused if the beam's stripes swayed
- [sweep-drops-closing-flats](engine/sweep-drops-closing-flats.md): A sweep was made without its closing flats
- [sweep-forgot-the-rows](engine/sweep-forgot-the-rows.md): A sweep forgot a re-run's rows
- [sweep-mixes-pictures](engine/sweep-mixes-pictures.md): A sweep's folder mixed pictures of other settings
- [sweep-of-centres-shares-its-stripes](engine/sweep-of-centres-shares-its-stripes.md): A sweep of centres removed the stripes of its middle one from all
- [test-exposure-makes-flats-dark](engine/test-exposure-makes-flats-dark.md): One long test exposure replaced a Dectris scan's flats, with no warning
- [tilt-sweep-across-the-upgrade](engine/tilt-sweep-across-the-upgrade.md): A tilt sweep that 0.7.0 queued differs from one made anew: no bug
- [two-versions-of-a-step](engine/two-versions-of-a-step.md): One volume had slices of two versions of a step
- [unfitting-darks-taken-as-zero](engine/unfitting-darks-taken-as-zero.md): A scan that no darks fitted got a dark level of zero
- [unsaved-frame-fails-scan](engine/unsaved-frame-fails-scan.md): A scan failed for a frame that lost its slot
- [unwritten-darks-outvote-real-ones](engine/unwritten-darks-outvote-real-ones.md): Darks that were never written replaced the real ones
- [wide-porous-samples-tilt](engine/wide-porous-samples-tilt.md): The tilt of a wide porous sample was no finding

## Reading, following and watching files

- [angles-guessed-in-files](files/angles-guessed-in-files.md): Some files' angles and axes were still guessed
- [angles-with-two-readings](files/angles-with-two-readings.md): Lists of angles with two readings were read in one, and cut-short raw files as zeros
- [angles-without-storage-read-as-zeros](files/angles-without-storage-read-as-zeros.md): A contiguous list of angles that was never written is read as zeros
- [authority-file-vouches-for-any-site](files/authority-file-vouches-for-any-site.md): The file for browsers held the facility's root, which vouches for any site
- [binned-tiffs-misnumbered](files/binned-tiffs-misnumbered.md): TIFFs of a binned scan were numbered by slice
- [blob-before-its-stamp](files/blob-before-its-stamp.md): A store could take a blob before its folder had that format's stamp
- [clock-taken-for-a-scans-number](files/clock-taken-for-a-scans-number.md): One scan was refused as several if its names held a clock
- [drift-blamed-on-the-angles](files/drift-blamed-on-the-angles.md): A drift was blamed on the angles
- [files-of-another-account](files/files-of-another-account.md): Scans that were restored as root were called lost, or could not be erased with all well
- [fill-value-hides-unwritten-frames](files/fill-value-hides-unwritten-frames.md): A fill value hid that frames were never written
- [fill-values-pass-for-data](files/fill-values-pass-for-data.md): Fill values and replaced frames passed for a scan's frames
- [flats-of-other-file](files/flats-of-other-file.md): Flats from another file were mirrored, or included those that it skips
- [flips-overlooked](files/flips-overlooked.md): Recorded flips were overlooked in three ways
- [follow-cancels-for-jitter](files/follow-cancels-for-jitter.md): A followed scan was cancelled for an encoder's jitter
- [follow-waits-for-theta](files/follow-waits-for-theta.md): A followed file without `theta` waited for a minute
- [follower-cannot-rejoin](files/follower-cannot-rejoin.md): A follower could not carry on with its own scan
- [four-axes-only-in-plain-dxchange](files/four-axes-only-in-plain-dxchange.md): Four axes gave a series only in plain DXchange
- [frames-lose-their-places](files/frames-lose-their-places.md): Frames got wrong angles where others were lost or invalid
- [fresh-file-called-changed](files/fresh-file-called-changed.md): A fresh file was said to have changed
- [good-scans-blamed-for-their-angles](files/good-scans-blamed-for-their-angles.md): Good scans were refused for their angles, and the report misnamed tilts
- [growing-dataset-hides-a-missing-source](files/growing-dataset-hides-a-missing-source.md): A virtual dataset that may grow hid a missing source
- [idle-writer-gets-the-file-refused](files/idle-writer-gets-the-file-refused.md): A writer whose turn never came gets the file refused
- [like-across-flips](files/like-across-flips.md): `--like` passes a flipped scan's centre to an unflipped one
- [list-one-off-shifts-angles](files/list-one-off-shifts-angles.md): A list of angles for all frames shifts every angle if it ends one off
- [lists-read-as-fill-values](files/lists-read-as-fill-values.md): Angles and keys were zeros where nothing was written
- [long-day-grows](files/long-day-grows.md): Memory, open files and tails grow over a long day
- [long-file-misplaces-closing-flats](files/long-file-misplaces-closing-flats.md): A volume of a long file got the flats of another time
- [missing-entry-gives-another-scan](files/missing-entry-gives-another-scan.md): A master file gave its other scan if one entry's file was missing
- [names-and-tables-give-wrong-angles](files/names-and-tables-give-wrong-angles.md): Files' names and tables of angles were paired wrongly
- [new-folder-rewrites-identity](files/new-folder-rewrites-identity.md): A new cluster rewrote the identity file of a renamed one
- [new-rights-taken-for-a-change](files/new-rights-taken-for-a-change.md): New rights or times were taken for new contents
- [node-erases-users-folders](files/node-erases-users-folders.md): A first start erased other people's folders
- [nxtomo-flips-about-wrong-axes](files/nxtomo-flips-about-wrong-axes.md): Flips in older NXtomo files were undone about the wrong axes
- [other-scans-flats](files/other-scans-flats.md): A scan that was chosen from a folder got the other scans' flats and darks too
- [picked-height-is-called-helical](files/picked-height-is-called-helical.md): One height of several was refused as helical
- [projections-taken-as-flats](files/projections-taken-as-flats.md): Another scan's projections were taken as flats
- [readers-lock-the-writer-out](files/readers-lock-the-writer-out.md): A reader locked the detector out of its own file
- [recorded-motion](files/recorded-motion.md): What files say of motion was dropped, doubled or misread
- [records-of-files-ignored](files/records-of-files-ignored.md): A file's ids, exposures, mask, offset and orientation were ignored
- [resume-depended-on-a-neighbour](files/resume-depended-on-a-neighbour.md): A stopped `submit` could not be resumed once another scan left or joined its folder
- [retake-keeps-old-frames](files/retake-keeps-old-frames.md): A retake in place kept some of the old frames
- [retakes-are-dropped](files/retakes-are-dropped.md): Retakes in a virtual dataset make frames count as lost
- [rounded-angles-through-zero-refused](files/rounded-angles-through-zero-refused.md): A true angle of 0 was refused, and an unwritten one was used
- [running-scan-taken-for-finished](files/running-scan-taken-for-finished.md): A running scan was taken for a finished one
- [scans-number-taken-for-an-hour](files/scans-number-taken-for-an-hour.md): A scan's number passed for an hour, and another scan's flats were averaged in
- [second-projection-lacking](files/second-projection-lacking.md): A scan from 0 that lacked its second projection was refused
- [selected-part-gets-other-angles](files/selected-part-gets-other-angles.md): `--select` cut a plan that was not for the whole stack
- [selected-time-step-gets-first-angles](files/selected-time-step-gets-first-angles.md): A selected time step got the first one's angles
- [slow-followed-scan-stalls](files/slow-followed-scan-stalls.md): A slow followed scan stalled while it awaited `theta`
- [sound-degrees-read-as-radians](files/sound-degrees-read-as-radians.md): Sound degrees were read as radians
- [source-from-the-working-directory](files/source-from-the-working-directory.md): A missing file was taken from the working directory, with another sample's frames
- [spare-room-shifts-the-angles](files/spare-room-shifts-the-angles.md): Picked flats in a stack with spare room shift every angle
- [submit-cannot-resume-without-its-lender](files/submit-cannot-resume-without-its-lender.md): A stopped `submit` could not resume once its lender was deleted
- [submit-gives-up-while-the-kernel-sends](files/submit-gives-up-while-the-kernel-sends.md): `submit` gave up while the kernel was still sending
- [two-acquisitions-in-one-file](files/two-acquisitions-in-one-file.md): A file that changed while it was sent completed a wrong scan
- [two-seeds-mix](files/two-seeds-mix.md): Two `simulate`s with other seeds could complete a scan as a mixture
- [undeclared-calloc](files/undeclared-calloc.md): A native module called functions that it had not declared
- [unreadable-folder-calls-scan-unreachable](files/unreadable-folder-calls-scan-unreachable.md): A folder of second copies that is another account's has a sound scan called unreachable
- [watch-beside-other-commands](files/watch-beside-other-commands.md): `watch` stumbled over re-runs, lenders, a running `submit` and dots in names
- [watch-drops-a-namesake-of-an-expired-scan](files/watch-drops-a-namesake-of-an-expired-scan.md): `watch` never sent a new file with an expired scan's name
- [watch-mistakes-whose-scan-it-is](files/watch-mistakes-whose-scan-it-is.md): `watch` took the wrong scan for a file's own
- [watch-mixes-a-paused-retake](files/watch-mixes-a-paused-retake.md): `watch` sent a half retaken scan
- [watch-resends-by-spelling-and-namesakes](files/watch-resends-by-spelling-and-namesakes.md): `watch` sent old and deleted scans again
- [watch-resends-without-its-cache](files/watch-resends-without-its-cache.md): `watch` sent a file again if it had lost both its cache and its lender
- [watch-skips-scans](files/watch-skips-scans.md): `watch` passed over scans without a word
- [whole-retakes-drop-other-frames](files/whole-retakes-drop-other-frames.md): Whole retakes over modules with a gap leave out all other frames

## The ledger and the leader

- [added-machine-raises-the-alarm](ledger/added-machine-raises-the-alarm.md): Two stores that were added on one machine raised the rollback alarm
- [conda-ledger-falls-with-one-member](ledger/conda-ledger-falls-with-one-member.md): Under conda-forge's Python, one stopped ledger member stopped the cluster
- [etcd-breaks-the-json-log](ledger/etcd-breaks-the-json-log.md): etcd's panics broke the ledger's log
- [etcd-database-ahead-of-its-log](ledger/etcd-database-ahead-of-its-log.md): A newer etcd could not open a database that was ahead of its log
- [etcd-never-starts-on-ipv6](ledger/etcd-never-starts-on-ipv6.md): etcd never started on an IPv6 address
- [five-ledgers-one-bad-disk](ledger/five-ledgers-one-bad-disk.md): Going to five ledgers with one blank disk stopped the ledger
- [five-ledgers-wait-for-a-dead-member](ledger/five-ledgers-wait-for-a-dead-member.md): Five ledgers with one bad disk waited for a member that had lost its vote
- [five-members-stop-with-one-down](ledger/five-members-stop-with-one-down.md): Five ledger members stopped with one down
- [flipped-bits-pass-in-etcd](ledger/flipped-bits-pass-in-etcd.md): Flipped bits passed the checks of etcd's database
- [hung-ledger-disk-keeps-its-vote](ledger/hung-ledger-disk-keeps-its-vote.md): A ledger member whose disk hung kept its vote
- [hung-ledger-disk-passes-as-safe](ledger/hung-ledger-disk-passes-as-safe.md): `ready` and `health` counted nodes that could not stand in
- [lagging-member-stalls-audits](ledger/lagging-member-stalls-audits.md): A member that lagged held up the others' audits, receipts and `accept-loss`
- [large-ledger-cannot-be-backed-up](ledger/large-ledger-cannot-be-backed-up.md): A large etcd ledger could not be backed up
- [large-ledger-never-rejoins](ledger/large-ledger-never-rejoins.md): A member of a large ledger could start its rejoin over for ever
- [late-upgraded-member-never-rejoins](ledger/late-upgraded-member-never-rejoins.md): A ledger member that the upgrade had missed never rejoined
- [leader-leaves-for-a-standby-out-of-reach](ledger/leader-leaves-for-a-standby-out-of-reach.md): The leader could leave for a standby that was out of reach
- [losing-a-vote-stalls-the-ledger](ledger/losing-a-vote-stalls-the-ledger.md): Taking a dead machine's vote stalled the ledger
- [lossy-pair-counts-as-spare](ledger/lossy-pair-counts-as-spare.md): A member counts as a spare while the other two share a lossy path
- [moved-ledger-crashes-the-others](ledger/moved-ledger-crashes-the-others.md): One node with another configuration stopped the sound ones
- [old-secret-standby-stops-stores](ledger/old-secret-standby-stops-stores.md): A standby with an old secret made the stores and workers exit
- [older-ledger-served-first](ledger/older-ledger-served-first.md): A ledger that had gone back was served to whoever called first
- [one-bad-disk-founds-for-ever](ledger/one-bad-disk-founds-for-ever.md): One member with a full disk kept the two sound ones from starting
- [one-stale-ledger-disk-wins](ledger/one-stale-ledger-disk-wins.md): A ledger disk from another history won
- [put-back-ledger-did-not-wait](ledger/put-back-ledger-did-not-wait.md): Two ways round the wait of a ledger that was put back
- [removed-member-unreadable](ledger/removed-member-unreadable.md): A member that had learnt of its removal could not read its own disk
- [repairs-wait-for-each-ledger-call](ledger/repairs-wait-for-each-ledger-call.md): After a takeover, repairs waited for the ledger one call at a time
- [rescued-ledger-erases-scan](ledger/rescued-ledger-erases-scan.md): The rescue of a damaged ledger had a complete scan erased
- [serve-without-forgets-the-first](ledger/serve-without-forgets-the-first.md): A second `serve-without` took back the first
- [sick-nodes-count-as-spares](ledger/sick-nodes-count-as-spares.md): A sick standby or member counted as a spare
- [slow-ledger-disk](ledger/slow-ledger-disk.md): One slow ledger disk turned a restart into an outage
- [slow-ledger-holds-up-writes](ledger/slow-ledger-holds-up-writes.md): With a slow ledger, every write waited to read the drains
- [slow-takeover-with-long-scans](ledger/slow-takeover-with-long-scans.md): Many long scans, or a crowd of callers, could slow a takeover or cause one
- [snapshot-serves-the-past](ledger/snapshot-serves-the-past.md): A cold start on a snapshot served the past
- [standby-misses-new-store](ledger/standby-misses-new-store.md): A standby on an old configuration passed as a spare
- [standby-out-of-reach-is-a-spare](ledger/standby-out-of-reach-is-a-spare.md): A standby that no worker could reach counted as a spare
- [store-cut-from-ledger-passes-as-well](ledger/store-cut-from-ledger-passes-as-well.md): A store that could not reach the ledger passed as a spare
- [takeover-trusts-faulty-worker-again](ledger/takeover-trusts-faulty-worker-again.md): A takeover trusted a faulty worker again
- [third-copies-stop-at-the-mark](ledger/third-copies-stop-at-the-mark.md): Third copies stopped at 90% although they would have fitted
- [told-to-start-a-running-member](ledger/told-to-start-a-running-member.md): Health told the operator to start ledger members that were running
- [uncompared-member-counts-as-spare](ledger/uncompared-member-counts-as-spare.md): A member that answered nobody counted as a spare

## Backups, rebuilds and upgrades

- [accept-loss-lies-in-wait](recovery/accept-loss-lies-in-wait.md): A running SQLite ledger ignored `accept-loss`
- [accept-loss-sets-newest-disk-aside](recovery/accept-loss-sets-newest-disk-aside.md): A recovery by the manual went on from the older disks
- [answers-change-with-a-takeover-or-restore](recovery/answers-change-with-a-takeover-or-restore.md): Answers changed with a takeover, a restore or `finalize`
- [archived-report-changes-after-a-restore](recovery/archived-report-changes-after-a-restore.md): A cancelled, archived scan got an earlier report after a restore
- [backup-at-a-scans-end](recovery/backup-at-a-scans-end.md): A backup from the moment at which a scan ended, or was archived, lacked its manifest
- [backup-during-rerun](recovery/backup-during-rerun.md): Backups did not bring back the recipe, and archived scans were called lost after a restore
- [backup-over-stale-wal](recovery/backup-over-stale-wal.md): A SQLite backup under a later log rolled the ledger back unseen
- [deleted-since-the-backup-called-lost](recovery/deleted-since-the-backup-called-lost.md): A scan that was deleted after the ledger's backup was called lost
- [ending-a-restored-scan-drops-frames](recovery/ending-a-restored-scan-drops-frames.md): Ending a restored scan dropped its later frames
- [finalize-fails-a-scan-with-steps](recovery/finalize-fails-a-scan-with-steps.md): After `finalize`, a series with a step failed when it resumed
- [going-back-unprepares-stalled-scans](recovery/going-back-unprepares-stalled-scans.md): After a return to 0.9.0, `rebuild` left out stalled scans
- [one-bad-item-stops-rebuild](recovery/one-bad-item-stops-rebuild.md): One bad folder stopped `rebuild`, and a missing archive did not
- [rebuild-cancels-a-complete-rerun](recovery/rebuild-cancels-a-complete-rerun.md): `rebuild` called a complete re-run cancelled
- [rebuild-drops-frames-that-were-also-offered](recovery/rebuild-drops-frames-that-were-also-offered.md): `rebuild` dropped acknowledged frames that were also offered under another name, or none
- [rebuild-fails-a-following-rerun](recovery/rebuild-fails-a-following-rerun.md): A rebuild failed the re-runs that followed a series
- [rebuild-forgets-a-finish](recovery/rebuild-forgets-a-finish.md): A rebuild forgot that a series had been finished
- [rebuild-forgets-a-request-to-archive](recovery/rebuild-forgets-a-request-to-archive.md): A rebuild forgot a pending `archive`, and health named scans that were back
- [rebuild-forgets-a-tail](recovery/rebuild-forgets-a-tail.md): A rebuild forgot the tail of a scan that ended just after a restart
- [rebuild-forgets-archiving](recovery/rebuild-forgets-archiving.md): A rebuild left an archived scan on the stores
- [rebuild-forgets-deletions](recovery/rebuild-forgets-deletions.md): Deletions went with the disks that had attended them
- [rebuild-invents-volumes](recovery/rebuild-invents-volumes.md): `rebuild` gave a series frames and volumes that it never had
- [rebuild-misses-a-deleted-scan](recovery/rebuild-misses-a-deleted-scan.md): `rebuild` missed a scan that was deleted meanwhile
- [rebuild-misses-details](recovery/rebuild-misses-details.md): Six lesser faults of `rebuild`
- [rebuild-mixes-in-a-retake](recovery/rebuild-mixes-in-a-retake.md): `rebuild` recorded a retake's frames
- [rebuild-stops-at-bad-sector](recovery/rebuild-stops-at-bad-sector.md): Rebuilding an index stopped at the pack's first bad sector
- [rebuild-undoes-finish-after-a-handover](recovery/rebuild-undoes-finish-after-a-handover.md): `rebuild` undid the `finish` of a series that was handed over
- [rebuilt-scan-holds-up-a-dead-stores-drain](recovery/rebuilt-scan-holds-up-a-dead-stores-drain.md): A dead store could not leave once a rebuilt scan had been archived or deleted
- [rebuilt-series-not-yet-archived](recovery/rebuilt-series-not-yet-archived.md): An archived series was "asked" again just after a rebuild
- [recipe-of-an-upgraded-scan-lacks-its-guess](recovery/recipe-of-an-upgraded-scan-lacks-its-guess.md): The recipe of an upgraded scan lacked its guess
- [rerun-kills-workers-of-0.10](recovery/rerun-kills-workers-of-0.10.md): A re-run of a re-run made workers of 0.10.0 exit
- [restore-finalises-an-upgrade](recovery/restore-finalises-an-upgrade.md): A restore finalised an upgrade
- [restore-forgets-a-mixture](recovery/restore-forgets-a-mixture.md): A restore forgot that a scan may hold two acquisitions
- [restore-forgets-reruns-and-empty-scans](recovery/restore-forgets-reruns-and-empty-scans.md): A restore forgot running re-runs, empty scans and measured frames
- [restore-hides-missed-events](recovery/restore-hides-missed-events.md): After a restore, readers skipped events unawares
- [restore-reorders-publications](recovery/restore-reorders-publications.md): A restore reordered a scan's publications
- [restore-revives-revoked-token](recovery/restore-revives-revoked-token.md): A restore brought a revoked token back
- [restore-seeks-a-store-at-its-old-address](recovery/restore-seeks-a-store-at-its-old-address.md): A restore sought a store at an address that it had left
- [restore-undoes-a-deletion-or-cancellation](recovery/restore-undoes-a-deletion-or-cancellation.md): A restore undid a deletion or a cancellation
- [restore-undoes-finalize](recovery/restore-undoes-finalize.md): A restore undid `finalize`
- [restored-archive-lacks-its-description](recovery/restored-archive-lacks-its-description.md): `rebuild` left out archived scans that had been restored from the stores' backup
- [restored-ledger-gives-zeros](recovery/restored-ledger-gives-zeros.md): An open Zarr array read as zeros after a restore
- [restored-rerun-loses-its-report](recovery/restored-rerun-loses-its-report.md): A restored re-run lost its report
- [restored-scans-are-cleared-wrongly](recovery/restored-scans-are-cleared-wrongly.md): Restored scans were leased too soon, or not at all
- [restored-series-called-unreachable](recovery/restored-series-called-unreachable.md): After a restore, a series' frames were called unreachable
- [restoring-data-overwrites-newer-frames](recovery/restoring-data-overwrites-newer-frames.md): The steps that restore a scan's data could destroy newer frames, or restore nothing
- [results-did-not-name-their-angles](recovery/results-did-not-name-their-angles.md): A result did not name its angles, nor a centre its frames
- [rival-hides-a-frame](recovery/rival-hides-a-frame.md): An unanswered rival hid an acknowledged frame from `rebuild`
- [running-at-backup-archived-since](recovery/running-at-backup-archived-since.md): A scan that was running in the ledger's backup was called lost, though the archive had all of it
- [second-restores-and-revived-reruns](recovery/second-restores-and-revived-reruns.md): Second restores changed names, and revived re-runs got other lengths
- [slow-clock-at-a-restore](recovery/slow-clock-at-a-restore.md): A slow clock at a restore erased frames, and renumbered publications
- [slow-disks-skip-receipts-and-marks](recovery/slow-disks-skip-receipts-and-marks.md): A slow disk made a node skip its receipts and its mark
- [trial-calls-joined-nodes](recovery/trial-calls-joined-nodes.md): A trial called the nodes that had joined its original
- [trial-copy-takes-the-originals-ports](recovery/trial-copy-takes-the-originals-ports.md): A trial copy of a folder took its original's ports
- [trial-deletions-erase-real-scans](recovery/trial-deletions-erase-real-scans.md): A trial's deletions still erased real scans
- [trial-ledger-disk-wins](recovery/trial-ledger-disk-wins.md): One disk of a trial, or a stale one of 0.7.0, still overwrote the right ones
- [upgrade-leaves-angles-unsaved](recovery/upgrade-leaves-angles-unsaved.md): After an upgrade, `rebuild` left out projections with measured angles
- [upgrade-mixes-two-engines](recovery/upgrade-mixes-two-engines.md): An upgrade mixed two engines, failed scans, or halved their workers
- [upgrade-rewrites-who-made-a-scan](recovery/upgrade-rewrites-who-made-a-scan.md): After an upgrade, every recipe named the new release
- [work-before-the-rebuild-loses-data](recovery/work-before-the-rebuild-loses-data.md): Work between a restore and `rebuild` lost frames, or whole scans

## Series and re-runs

- [a-guess-searched-for-nothing](series/a-guess-searched-for-nothing.md): A re-run with a guess of the centre searched for nothing
- [a-new-leader-undercounts-a-series](series/a-new-leader-undercounts-a-series.md): A new leader's first statuses of a series counted too few frames
- [addresses-of-volumes](series/addresses-of-volumes.md): The page misread addresses of volumes
- [archived-series-stays-on-stores](series/archived-series-stays-on-stores.md): An archived series left a segment on the stores
- [backup-at-a-series-end](series/backup-at-a-series-end.md): A series was called ended before its segments had manifests
- [bad-frame-fails-later-volumes](series/bad-frame-fails-later-volumes.md): One bad projection failed a series' later volumes
- [bad-stretch-starves-a-series](series/bad-stretch-starves-a-series.md): A stretch of bad volumes starves the sound ones after it
- [cancelled-series-erases-flats](series/cancelled-series-erases-flats.md): Cancelling a series erased acknowledged flats
- [client-mishandles-volumes](series/client-mishandles-volumes.md): The client hung on a volume, or gave no reason
- [commands-wait-silently-for-a-stall](series/commands-wait-silently-for-a-stall.md): Commands waited for a stalled series without a word
- [darks-that-never-came](series/darks-that-never-came.md): A bridge waited for darks that were never taken, and did without some that were
- [dectris-stop-between-series](series/dectris-stop-between-series.md): A clean stop lost images if Dectris series followed each other closely
- [dense-still-replaces-flats](series/dense-still-replaces-flats.md): A still of a dense sample replaced a Dectris scan's flats
- [eight-failures-end-a-series](series/eight-failures-end-a-series.md): Eight failed volumes ended a series
- [ended-series-cannot-be-exported](series/ended-series-cannot-be-exported.md): A cancelled or stalled series could not be exported
- [fast-series-delays-others](series/fast-series-delays-others.md): A series that outran its rate delayed other scans
- [files-forget-their-series](series/files-forget-their-series.md): A series' exported or simulated frames gave other volumes
- [fill-values-in-a-series-of-angles](series/fill-values-in-a-series-of-angles.md): Fill values in a numbered series of angles are used
- [follower-of-fast-series-starves-others](series/follower-of-fast-series-starves-others.md): A re-run that followed a fast series starved another scan
- [frames-of-a-series-export](series/frames-of-a-series-export.md): `export --frames` of a series disowned its own file, or did not wait
- [frames-of-some-rows](series/frames-of-some-rows.md): The exported frames of some rows lost their height and their skips
- [gappy-series-cannot-be-rerun](series/gappy-series-cannot-be-rerun.md): A series with gaps in many segments could not be re-run
- [incomplete-rerun-skips-unrecorded](series/incomplete-rerun-skips-unrecorded.md): An incomplete re-run skipped frames of zeros that its recipe did not list
- [kept-scan-uses-up-scans](series/kept-scan-uses-up-scans.md): A scan in the spool used up `--scans`
- [late-flat-hides-series-backlog](series/late-flat-hides-series-backlog.md): A series' late flat freed a backlog that made another scan late
- [late-frame-leaves-series-unfinished](series/late-frame-leaves-series-unfinished.md): A series with every frame stayed unfinished
- [latest-volume-is-not-awaited](series/latest-volume-is-not-awaited.md): The client did not wait for a series' first `latest` volume
- [link-to-a-volume-opens-the-series](series/link-to-a-volume-opens-the-series.md): The page's link to one volume opened the whole series
- [long-test-series-strands-a-scan](series/long-test-series-strands-a-scan.md): A series of long test exposures held the next Dectris scan, or replaced its single flat
- [loss-stops-rerun-of-series](series/loss-stops-rerun-of-series.md): A loss in a series stopped all of a re-run
- [lost-frame-at-the-end-of-a-time-step](series/lost-frame-at-the-end-of-a-time-step.md): A frame that was lost at a time step's end cost a volume
- [lost-frame-shuts-out-other-volumes](series/lost-frame-shuts-out-other-volumes.md): A lost frame shut out the volumes that did not need it
- [lost-ledger-reorders-running-scans](series/lost-ledger-reorders-running-scans.md): A lost ledger gave a running scan's publications another order
- [lost-ledger-strands-unfinished-scans](series/lost-ledger-strands-unfinished-scans.md): A lost ledger stranded the frames of unfinished scans
- [old-wrong-export-is-vouched-for](series/old-wrong-export-is-vouched-for.md): A wrong export of 0.9.0 passed for a sound one
- [older-segments-wait-for-repair](series/older-segments-wait-for-repair.md): A running series' older segments waited ten minutes for repair
- [overrun-for-good](series/overrun-for-good.md): A series whose first flat came late counted as overrun for good
- [oversized-segment-is-never-repaired](series/oversized-segment-is-never-repaired.md): A segment with very large records was never repaired or archived
- [page-acts-on-another-volume](series/page-acts-on-another-volume.md): The page made a link or a sweep of another volume than it showed
- [page-hid-a-volumes-warnings](series/page-hid-a-volumes-warnings.md): The page hid a volume's warnings
- [page-misnames-the-last-projection](series/page-misnames-the-last-projection.md): The page took a volume's last projection for its series'
- [page-of-a-series-without-volumes](series/page-of-a-series-without-volumes.md): A series without volumes could not be shown
- [page-swept-volume-0](series/page-swept-volume-0.md): The page swept volume 0
- [pending-frames-stay](series/pending-frames-stay.md): A series never forgot its pending frames
- [preview-keeps-series-from-stalling](series/preview-keeps-series-from-stalling.md): A preview kept a series from stalling
- [recorded-windows-refuse-flags](series/recorded-windows-refuse-flags.md): A series' file refused flags that 0.9.0 took
- [refused-file-spoils-a-series](series/refused-file-spoils-a-series.md): A refused file added frames to a stalled series
- [rerun-exports-a-namesakes-frames](series/rerun-exports-a-namesakes-frames.md): A re-run's frames were exported from another scan
- [rerun-keeps-what-it-replaces](series/rerun-keeps-what-it-replaces.md): A re-run kept a centre and notes that no longer held
- [rerun-moves-the-manifest](series/rerun-moves-the-manifest.md): A re-run during a backup left it without a manifest
- [rerun-of-a-mixture-had-no-warning](series/rerun-of-a-mixture-had-no-warning.md): A re-run of a mixture had no warning
- [rerun-of-a-stalled-series-never-ended](series/rerun-of-a-stalled-series-never-ended.md): The advised re-run of a stalled series never ended
- [rerun-of-rerun-loses-the-centre](series/rerun-of-rerun-loses-the-centre.md): A re-run of a re-run lost the centre that the first had found
- [rerun-of-rerun-wrong-settings](series/rerun-of-rerun-wrong-settings.md): A re-run had other settings than it should
- [rerun-of-rows-skips-checks](series/rerun-of-rows-skips-checks.md): A part of a scan was judged by its own height
- [rerun-refused-while-stores-are-away](series/rerun-refused-while-stores-are-away.md): A re-run with borrowed flats was refused while two stores were away
- [rerun-volume-recipe-changes](series/rerun-volume-recipe-changes.md): The recipe of a re-run's volume changed with its original
- [reruns-of-series-refused](series/reruns-of-series-refused.md): Some re-runs and sweeps of a series were refused
- [results-drop-warnings-of-volumes](series/results-drop-warnings-of-volumes.md): A series' results dropped its volumes' warnings
- [resumed-series-gets-a-false-tail](series/resumed-series-gets-a-false-tail.md): A resumed series could get a false tail
- [rotten-slices-never-recomputed](series/rotten-slices-never-recomputed.md): Slices that rotted in the archive were not recomputed
- [running-series-lacks-third-copies](series/running-series-lacks-third-copies.md): A running series' flats had no third copy
- [running-series-leaves-the-stores](series/running-series-leaves-the-stores.md): A running series was moved to the archive
- [scan-whose-name-extends-another](series/scan-whose-name-extends-another.md): `rod` got the flats or angles of `rod2`
- [second-fixes-to-connectors](series/second-fixes-to-connectors.md): The second fixes to the connectors broke other cases
- [series-after-many-turns-never-sent](series/series-after-many-turns-never-sent.md): A series after the stage's 278th turn was never sent
- [series-awaits-closing-flats](series/series-awaits-closing-flats.md): A series that was stopped early gave no volume
- [series-backlog-is-backed-up](series/series-backlog-is-backed-up.md): Equal workers backed up each other's volumes
- [series-forecast-as-even-load](series/series-forecast-as-even-load.md): A series was forecast as an even load
- [series-gaps-are-counted-late](series/series-gaps-are-counted-late.md): Frames in a series' old gaps are counted late
- [series-outruns-the-rotation-settings](series/series-outruns-the-rotation-settings.md): A series ran on past its file's rotation
- [series-passes-for-a-scan](series/series-passes-for-a-scan.md): A series passed for a scan
- [series-stopped-early-never-sent](series/series-stopped-early-never-sent.md): A short series asked for room for 100 million projections
- [series-tells-false-figures](series/series-tells-false-figures.md): A series' counts, tail and events were false
- [series-warns-only-of-flats](series/series-warns-only-of-flats.md): An incomplete series warned of its flats, and not of its projections
- [series-with-both-end-points-refused](series/series-with-both-end-points-refused.md): Time steps with both end points were refused
- [series-without-manifest](series/series-without-manifest.md): A series without its own manifest gave nothing
- [short-last-source-stretches-the-scan](series/short-last-source-stretches-the-scan.md): A short last source of a numbered series stretches the scan
- [slow-archive-counts-as-quick](series/slow-archive-counts-as-quick.md): A slow archive counted as quick
- [stack-ignores-rows-of-reruns](series/stack-ignores-rows-of-reruns.md): A stack ignored the first rows of re-runs
- [stale-declaration-ends-a-series](series/stale-declaration-ends-a-series.md): A stale declaration cut a series short
- [starved-stores-break-series-forecast](series/starved-stores-break-series-forecast.md): Starved stores broke a series' forecast
- [statuses-of-waiting-scans](series/statuses-of-waiting-scans.md): Two statuses hid what a scan was doing
- [stopped-series-keeps-others-out](series/stopped-series-keeps-others-out.md): A series whose frames had stopped kept other groups out
- [sweep-of-one-turn-deposes-leader](series/sweep-of-one-turn-deposes-leader.md): Time series cost the leader its lead, and slowed takeovers
- [takeover-forgets-a-surplus](series/takeover-forgets-a-surplus.md): A takeover forgot that a series had outrun its rate
- [takeover-forgets-overruns](series/takeover-forgets-overruns.md): A new leader forgot which scans had overrun their forecasts
- [takeover-restarts-a-series](series/takeover-restarts-a-series.md): A takeover threw away a series' sums
- [thinned-rerun-loses-its-centre](series/thinned-rerun-loses-its-centre.md): A re-run of every 30th projection got a worse centre
- [tilt-sweep-of-a-later-volume](series/tilt-sweep-of-a-later-volume.md): A tilt sweep of a later volume finds another centre than a re-run of all: no bug
- [time-steps-assumed-to-begin-again](series/time-steps-assumed-to-begin-again.md): A series' time steps were assumed to begin again
- [unreadable-volume-looked-sound](series/unreadable-volume-looked-sound.md): A volume that could not be read looked sound
- [volume-lacking-a-frame](series/volume-lacking-a-frame.md): A volume that lacked one frame could never be made
- [volumes-forget-their-frames](series/volumes-forget-their-frames.md): A volume forgot its angles, its skipped frames and why it failed
- [volumes-of-reruns-misreport](series/volumes-of-reruns-misreport.md): A re-run of a series said untrue things about its frames
- [watch-exports-the-old-volume](series/watch-exports-the-old-volume.md): `watch` exported a volume that its flags did not give
- [whole-scan-missed-with-no-loss](series/whole-scan-missed-with-no-loss.md): A bridge missed a whole scan, and ended "with no loss"

## Stores, repair, health and the archive

- [a-standbys-file-deletes-scans](upkeep/a-standbys-file-deletes-scans.md): A line in a standby's file deleted scans at a takeover
- [admission-ignores-the-archive](upkeep/admission-ignores-the-archive.md): Re-runs from a slow archive were late, and one that needed a lost frame never ended
- [answered-results-lost](upkeep/answered-results-lost.md): A scan that resumed during a takeover never finished
- [archive-claimed-on-trust](upkeep/archive-claimed-on-trust.md): An archive's first claim was taken on trust
- [archive-on-one-disk](upkeep/archive-on-one-disk.md): The stores gave up their copies for an archive on one disk
- [archived-wide-slice](upkeep/archived-wide-slice.md): A very wide slice could not be read from a sound bucket
- [audits-fall-behind-tiny-scans](upkeep/audits-fall-behind-tiny-scans.md): Audits fell behind tiny scans for good
- [audits-repeat-while-a-rack-is-full](upkeep/audits-repeat-while-a-rack-is-full.md): Audits repeated while a rack was full
- [bad-archive-folder-blames-a-store](upkeep/bad-archive-folder-blames-a-store.md): An archived folder that nobody could list blamed a sound store, and hid one without the archive
- [both-copies-on-drained-stores](upkeep/both-copies-on-drained-stores.md): Both copies of a frame could go to drained stores
- [both-copies-on-one-machine](upkeep/both-copies-on-one-machine.md): Both copies went to one machine as a rack fell silent
- [cancelled-scan-lists-no-missing-frames](upkeep/cancelled-scan-lists-no-missing-frames.md): A cancelled scan listed no missing frames while some of its data was lost or unreachable
- [clock-step-stops-archiving](upkeep/clock-step-stops-archiving.md): A step of the leader's clock stopped archiving by age
- [copies-wait-for-other-work](upkeep/copies-wait-for-other-work.md): Missing copies waited for other work, with no bound
- [copy-erases-unnoted-archive](upkeep/copy-erases-unnoted-archive.md): A copy erased an archive whose identity file the stores could not replace
- [copy-on-xfs-erases-archive](upkeep/copy-on-xfs-erases-archive.md): A copy on XFS could erase the original's archive
- [cut-off-store-keeps-frames-after-its-drain](upkeep/cut-off-store-keeps-frames-after-its-drain.md): A store that was cut off from the leader kept new frames after its drain
- [dead-drive-counts-as-a-copy](upkeep/dead-drive-counts-as-a-copy.md): Copies on a drive that had stopped answering counted as sound
- [dead-neighbour-hides-draining-store](upkeep/dead-neighbour-hides-draining-store.md): A dead store hides another on its machine
- [declaration-counted-on-every-store](upkeep/declaration-counted-on-every-store.md): One copy of a declaration could count as several
- [declaration-revives-a-deleted-scan](upkeep/declaration-revives-a-deleted-scan.md): A restored leader's own declaration brought a deleted scan back
- [deleted-archived-scan-stays-on-an-old-disk](upkeep/deleted-archived-scan-stays-on-an-old-disk.md): A scan that was archived and deleted stayed on an old disk
- [deleted-draft-blames-the-disk](upkeep/deleted-draft-blames-the-disk.md): Deleting a running scan made health blame the disks
- [deleted-previous-strands-scans](upkeep/deleted-previous-strands-scans.md): Deleting the last scan kept later ones in a bridge's spool
- [deleted-scan-stays-in-archive-unseen](upkeep/deleted-scan-stays-in-archive-unseen.md): A deleted scan that the archive would not erase raised no warning
- [deleted-scan-stays-on-store](upkeep/deleted-scan-stays-on-store.md): Files of deleted scans stayed or came back, and deletions held up repair
- [deleted-scan-stays-on-two-old-disks](upkeep/deleted-scan-stays-on-two-old-disks.md): A deleted scan stays on two old disks
- [deletion-logs-a-false-restore](upkeep/deletion-logs-a-false-restore.md): A deletion during an audit was logged as a restored ledger
- [deletion-starves-behind-archiving](upkeep/deletion-starves-behind-archiving.md): Deleted scans stayed in the archive while two others were being archived
- [departed-store-fails-the-scan](upkeep/departed-store-fails-the-scan.md): A store that had left failed a scan in sectors
- [drain-beside-the-workers-never-ends](upkeep/drain-beside-the-workers-never-ends.md): A drain of one of two stores beside the workers never ended
- [drain-ignores-forgotten-scans](upkeep/drain-ignores-forgotten-scans.md): A drain called a store empty although it held scans that the ledger had forgotten
- [drain-of-dead-store-never-ends](upkeep/drain-of-dead-store-never-ends.md): The drain of a store that was down never ended
- [drain-waits-for-archived-scan](upkeep/drain-waits-for-archived-scan.md): A drain waited for ever for leftovers of an archived scan
- [drain-waits-for-endless-audits](upkeep/drain-waits-for-endless-audits.md): A drain did not end beside a lost manifest, on a loaded machine
- [drained-rack-costs-third-copies](upkeep/drained-rack-costs-third-copies.md): Draining one of two racks cost the third copies
- [drains-that-never-end](upkeep/drains-that-never-end.md): Seven drains that never ended
- [drains-wait-for-damage](upkeep/drains-wait-for-damage.md): Drains waited for damaged data, a failing disk or the archive
- [dying-disks-never-drain](upkeep/dying-disks-never-drain.md): A store whose disk hung, or was read-only with a bad index, was never drained
- [expiry-time-keeps-an-old-clock](upkeep/expiry-time-keeps-an-old-clock.md): `expires_at` kept a clock that had been put right
- [failed-drops-hide-orphans](upkeep/failed-drops-hide-orphans.md): One outage of a disk could hide its orphans for an hour
- [failing-store-starves-archiving](upkeep/failing-store-starves-archiving.md): A store that kept failing could put off archiving by age for ever
- [failures-with-no-cause](upkeep/failures-with-no-cause.md): Runs that failed once, with no cause found
- [forgotten-scans-unseen](upkeep/forgotten-scans-unseen.md): Scans that a restored ledger had forgotten took up room unseen
- [frame-both-lost-and-unreachable](upkeep/frame-both-lost-and-unreachable.md): A frame was listed as both lost and unreachable
- [frames-on-silent-store-not-repaired](upkeep/frames-on-silent-store-not-repaired.md): Frames of a running scan kept one copy while repair was said to be over
- [full-bucket-cannot-be-emptied](upkeep/full-bucket-cannot-be-emptied.md): A full bucket could not be emptied
- [full-scratch-disk-failed-a-scan](upkeep/full-scratch-disk-failed-a-scan.md): A worker's full disk failed an accepted scan
- [full-store-eats-inode-reserve](upkeep/full-store-eats-inode-reserve.md): A full store used up the ledger's inodes
- [health-misjudges-restarts-and-owners](upkeep/health-misjudges-restarts-and-owners.md): Health misjudged a restarted store, or one whose files had another owner
- [health-misses-ways-between-stores](upkeep/health-misses-ways-between-stores.md): Health missed a node that cannot reach a store
- [health-trusts-heartbeats](upkeep/health-trusts-heartbeats.md): Health said that all was well while a store or the archive could not serve
- [hung-archive-stops-previews](upkeep/hung-archive-stops-previews.md): A hung archive took away a live scan's previews
- [hung-bucket-keeps-store-from-stopping](upkeep/hung-bucket-keeps-store-from-stopping.md): A hung bucket kept a store from stopping
- [hung-store-disk-passes-as-well](upkeep/hung-store-disk-passes-as-well.md): A store whose disk hung or refused writes passed as a spare
- [idle-store-hides-slow-disk](upkeep/idle-store-hides-slow-disk.md): Health did not name an idle store's slow disk
- [join-misses-older-files](upkeep/join-misses-older-files.md): A join did not reach the nodes with an older file
- [leads-on-copies-and-recovery](upkeep/leads-on-copies-and-recovery.md): Leads on copies and recovery
- [left-store-stops-scan](upkeep/left-store-stops-scan.md): Slices on a store that had left stopped their scan
- [leftovers-of-an-archived-scan](upkeep/leftovers-of-an-archived-scan.md): A store that missed a scan's archiving kept the bytes that nothing describes
- [link-outlives-deletion](upkeep/link-outlives-deletion.md): A link worked after its scan was deleted
- [long-notes-stop-repair](upkeep/long-notes-stop-repair.md): One group's long notes stopped all repair
- [lost-manifest-advises-a-rerun](upkeep/lost-manifest-advises-a-rerun.md): A scan without a manifest advised a re-run that is refused
- [lost-manifest-is-repaired-for-ever](upkeep/lost-manifest-is-repaired-for-ever.md): A scan without a manifest was under repair for ever
- [lost-slice-of-0.8-stays-lost](upkeep/lost-slice-of-0.8-stays-lost.md): A lost slice of a wide scan of 0.8.0 stayed lost
- [manifest-with-one-copy-in-the-archive](upkeep/manifest-with-one-copy-in-the-archive.md): A killed leader left a manifest with one copy in the archive
- [many-forgotten-scans-hang-a-drain](upkeep/many-forgotten-scans-hang-a-drain.md): With over 50 forgotten scans, a takeover hung the drain of a dead store that had none
- [medium-error-is-not-damage](upkeep/medium-error-is-not-damage.md): A damaged copy counted as sound, and one read error held up everything else
- [missing-copy-waits-for-grace](upkeep/missing-copy-waits-for-grace.md): A copy that was gone waited for another holder's grace
- [moved-stores-old-self](upkeep/moved-stores-old-self.md): A moved store's old process went on acknowledging frames
- [newer-python-cannot-read-bucket](upkeep/newer-python-cannot-read-bucket.md): A newer Python could not read the bucket
- [one-bad-store-leaves-manifests-in-the-ledger](upkeep/one-bad-store-leaves-manifests-in-the-ledger.md): One store that took no writes left manifests in the ledger
- [one-store-reads-the-archive](upkeep/one-store-reads-the-archive.md): Health counted a spare while only one store could read the archive
- [one-unreadable-file-stops-archive-mending](upkeep/one-unreadable-file-stops-archive-mending.md): One archived file of another account stopped the mending of its scan
- [paused-helper-freezes-store](upkeep/paused-helper-freezes-store.md): Pausing one of a store's processes froze the others
- [paused-store-undoes-sole-owner](upkeep/paused-store-undoes-sole-owner.md): A store that woke undid `sole-owner`
- [previous-skips-lost-flats](upkeep/previous-skips-lost-flats.md): `previous` lent older flats although the newest were all lost
- [quoted-etag-spins-for-ever](upkeep/quoted-etag-spins-for-ever.md): `begin-archive` passed servers that cannot serve
- [rack-hiccup-leaves-one-rack](upkeep/rack-hiccup-leaves-one-rack.md): A short silence left both copies in one rack
- [read-only-store-never-drains](upkeep/read-only-store-never-drains.md): Drains and moves that never ended
- [reader-hangs-up-store-freezes](upkeep/reader-hangs-up-store-freezes.md): A reader who hung up froze a store
- [readers-lower-stores-for-ever](upkeep/readers-lower-stores-for-ever.md): After readers had been busy, an idle cluster refused scans for good
- [ready-fails-while-adding-a-coordinator](upkeep/ready-fails-while-adding-a-coordinator.md): `ready` failed during the steps for adding a coordinator
- [ready-passes-on-a-slow-answer](upkeep/ready-passes-on-a-slow-answer.md): `ready` passed while a repair was pending
- [refused-drop-called-done](upkeep/refused-drop-called-done.md): A drop that the disk refused was called done
- [refused-leave-drains-a-store](upkeep/refused-leave-drains-a-store.md): A `leave` that was refused still emptied a store
- [rekeyed-root-hides-expiry](upkeep/rekeyed-root-hides-expiry.md): An expired root went unseen beside a successor of the same name
- [remains-replace-a-resent-copy](upkeep/remains-replace-a-resent-copy.md): A rescue could replace a frame that had just been sent again
- [repair-stops-reconciling](upkeep/repair-stops-reconciling.md): After a long repair, the leader stopped comparing the stores for hours
- [repair-waits-and-misjudges](upkeep/repair-waits-and-misjudges.md): Repair waited too long, and misjudged what it saw
- [rescue-stops-all-repair](upkeep/rescue-stops-all-repair.md): No audit ended after a rescue had lost the record of drains
- [restarted-store-demotes-punctual-scan](upkeep/restarted-store-demotes-punctual-scan.md): A store that restarted took a punctual scan for a fast one
- [restore-shuts-out-rejoined-stores](upkeep/restore-shuts-out-rejoined-stores.md): A restore shut out stores that held data
- [restored-drain-hides-stores](upkeep/restored-drain-hides-stores.md): A drain from the backup hid stores from `rebuild`
- [results-on-unknown-stores](upkeep/results-on-unknown-stores.md): A leader blamed workers for slices on a store that it did not know
- [retired-disk-vouches-for-a-copy](upkeep/retired-disk-vouches-for-a-copy.md): A retired disk let a copy of the cluster erase the original's archive
- [scans-age-in-a-stopped-cluster](upkeep/scans-age-in-a-stopped-cluster.md): Scans aged while the ledger was stopped
- [scans-that-wait-for-the-archive-go-unaudited](upkeep/scans-that-wait-for-the-archive-go-unaudited.md): Scans that waited for the archive were not audited
- [second-copies-on-a-bare-mount-point](upkeep/second-copies-on-a-bare-mount-point.md): The archive's second copies went to a bare mount point
- [signal-lost-while-forking](upkeep/signal-lost-while-forking.md): A store that had just started ignored SIGTERM
- [slice-on-a-moved-store](upkeep/slice-on-a-moved-store.md): A slice was published with one copy on a moved store's old disk
- [slices-beside-workers-in-one-rack](upkeep/slices-beside-workers-in-one-rack.md): Slices beside the workers had both copies in one rack
- [slow-peer-keeps-a-drain-going](upkeep/slow-peer-keeps-a-drain-going.md): A drain under load never ended beside a slow store
- [snapshot-erases-archive](upkeep/snapshot-erases-archive.md): A copy of a cluster could take the original's archive
- [stale-orders-shun-a-sound-peer](upkeep/stale-orders-shun-a-sound-peer.md): Without a leader, a store went on shunning a peer that was back
- [starved-stores-collapse](upkeep/starved-stores-collapse.md): Stores that were short of CPU collapsed into resends
- [store-crashes-on-a-disk-that-refuses-syncs](upkeep/store-crashes-on-a-disk-that-refuses-syncs.md): A store crashed at each start while its disk refused syncs
- [stores-cut-from-their-peers](upkeep/stores-cut-from-their-peers.md): Two stores that reach no other store can hold a scan for minutes
- [stores-keep-settings-of-deleted-scans](upkeep/stores-keep-settings-of-deleted-scans.md): Stores kept the settings of deleted scans
- [third-rack-stops-the-fallback](upkeep/third-rack-stops-the-fallback.md): With three racks, frames were refused while one could take them
- [throttled-bucket-grows-for-ever](upkeep/throttled-bucket-grows-for-ever.md): A throttled bucket grew without end
- [tiny-frames-scatter-the-stores](upkeep/tiny-frames-scatter-the-stores.md): A rush of tiny frames swamped stores that share their cores
- [turn-joins-time-steps](upkeep/turn-joins-time-steps.md): `--turn` joined two time steps across a pause
- [two-stores-one-folder](upkeep/two-stores-one-folder.md): Two stores ran on one folder
- [unreadable-manifest-has-no-warning](upkeep/unreadable-manifest-has-no-warning.md): An archived manifest that the stores may not read had no warning
- [unreadable-manifest-taken-for-damaged](upkeep/unreadable-manifest-taken-for-damaged.md): A manifest that the archive did not give was taken for damaged
- [up-after-new-secret-cannot-archive](upkeep/up-after-new-secret-cannot-archive.md): After a change of secret, `up` made an archive that the cluster refused
- [upgraded-step-stops-all-recomputing](upkeep/upgraded-step-stops-all-recomputing.md): Lost slices of an upgraded step kept all others from being recomputed
- [versioned-bucket-stops-archiving](upkeep/versioned-bucket-stops-archiving.md): A bucket with versions stopped archiving
- [write-meets-erase](upkeep/write-meets-erase.md): Deleting a running scan made its stores look faulty for a minute
