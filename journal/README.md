# Journal

Each entry records one decision: the problem, the options with their figures, the choice and the wrong guesses. An entry
describes the code as it was then, and points to any later entry that reversed it. [The documents](../README.md#documents)
describe it as it is.

[The bugs](bugs/README.md) have an index of their own. [growth-0.11](growth-0.11.md) has every target of 0.11.0, and what was reached.

## Storing and moving data

- [packs](packs.md): Why a store appends a scan's blobs to one file.
- [self-describing-packs](self-describing-packs.md): Rebuilding a lost index, and one sync for an append.
- [direct-writes](direct-writes.md): Which blobs pass the page cache, and the ring of recent frames.
- [parcels](parcels.md): Syncing small slices and frames together.
- [frame-codec](frame-codec.md): How frames are packed, row by row.
- [serving-bands](serving-bands.md): A frame's way from a store to the engine.
- [data-path](data-path.md): Where the CPU went at 839 MB/s.
- [bulk-path](bulk-path.md): The roofline from sender to worker, and what each step towards it gained.
- [cpu-of-a-scan](cpu-of-a-scan.md): Where a Kestrel scan's CPU goes with layers and TLS, and what was taken off.
- [cpu-of-the-stores](cpu-of-the-stores.md): The roofline of the stores, and why their CPU did not halve.
- [store-overload](store-overload.md): How a busy store puts earlier scans first.
- [one-process](one-process.md): Threads in place of a store's helper processes, and what that cost.
- [store-gate](store-gate.md): Giving turns before bodies cross, and never resending what only waits.
- [slow-stores](slow-stores.md): Acknowledgements behind slow, unequal links.
- [epochs](epochs.md): What proves a frame to a rebuild, and holding back senders until it has run.
- [acquisitions](acquisitions.md): Binding a scan to one taking of its frames, in place of guessing from refusals.
- [expiry-and-usage](expiry-and-usage.md): Ages that no wall clock can shorten, and sums that outlast a takeover.
- [figures-0.11](figures-0.11.md): The raw runs of 0.11.0 on one machine, beside earlier releases.
- [outside-checks-0.11](outside-checks-0.11.md): What independent checks of 0.11.0 tried, and found.
- [release-0.11](release-0.11.md): The checks of the upgrade and of earlier bugs, and how old clients read new slices.
- [acknowledgements](acknowledgements.md): What frames and readers waited for on one busy machine.
- [huge-blobs](huge-blobs.md): Frames and slices of a gigabyte.
- [store-front](store-front.md): A store's own HTTP server, and threads against processes.
- [store-memory](store-memory.md): Sharing a store's memory among groups.
- [full-disks](full-disks.md): The reserve on each disk, and how long to wait for a silent store.
- [repair](repair.md): Repairing copies without dropping the wrong one.
- [losses](losses.md): Noticing lost data, and why the archive has two copies.
- [erasing](erasing.md): The archive's identity, lost manifests, and what is proved before a copy goes.
- [room-for-repairs](room-for-repairs.md): Who gets the room on the stores.
- [upkeep-planner](upkeep-planner.md): One planner in place of five finders of trouble.
- [racks](racks.md): Membership, placement, racks, and the archive's interface.
- [homes](homes.md): Giving a scan only the stores that it needs.
- [live-membership](live-membership.md): Joining and leaving without a restart.
- [s3](s3.md): An archive on S3, in bundles.
- [third-copies](third-copies.md): Surviving two lost disks, and repairing quickly.
- [sweep-order](sweep-order.md): Why a known repair overtakes a sweep.
- [retention](retention.md): Archiving, draining and shares.
- [packed-reading](packed-reading.md): Sending slices packed all the way to the reader.

## The coordinator and the ledger

- [coordinator](coordinator.md): How the coordinator stays right through pauses and takeovers.
- [sick-nodes](sick-nodes.md): Stores and leaders that run, but are cut off from those that they work with.
- [one-judge-of-paths](one-judge-of-paths.md): Judging each path to a store by the races that it loses.
- [sick-leaders](sick-leaders.md): Moving a lead off a bad network or disk, and why three members wait for all after a power cut.
- [grey-faults](grey-faults.md): What each of some eighty partial faults costs a scan.
- [cluster-version](cluster-version.md): One handshake, and the number that lets releases mix.
- [busy-coordinator](busy-coordinator.md): Keeping a coordinator answering, whatever clients do.
- [read-lease](read-lease.md): Serving a published slice without a ledger write.
- [ranges](ranges.md): Frames' records in blocks and slices' in runs, with one winner for each slot.
- [series](series.md): Segments hold a series' records, and its volumes live only in memory.
- [measured-angles](measured-angles.md): Angles that come with the projections, and how they are summed before the last is known.
- [coordinator-seams](coordinator-seams.md): The leader's parts, who may change the catalog, and where old formats are read.
- [history](history.md): Keeping ten years of scans out of memory and out of the ledger.
- [reruns](reruns.md): Why a re-run is a scan, and who searches for a centre.
- [previews](previews.md): Previews without flats or a centre, and the overview.
- [admission](admission.md): One measured model of every resource.
- [one-queue](one-queue.md): One rule in place of passing, reordering and rescues.
- [scheduling](scheduling.md): Scheduling mixed traffic, and judging slow workers.
- [teams](teams.md): The fewest workers for each scan.
- [windows](windows.md): Granting the link before bytes move, and the stores' capacity.
- [long-rows](long-rows.md): Deadlines of scans with few, long rows.
- [one-judge](one-judge.md): One estimate of the finish, in place of five judges of bad work.
- [waiting-for-the-link](waiting-for-the-link.md): Why a full link made sound workers look late.
- [admitting-series-and-small-scans](admitting-series-and-small-scans.md): Series, small scans, full turns, and why memory is still lent.
- [forecasts-and-short-scans](forecasts-and-short-scans.md): Three reports about the scheduler that are no bugs.
- [repeats](repeats.md): Repeating work only for those who have stopped.
- [shift-runs](shift-runs.md): Every run of the shift and the crowd behind the figures of 0.6.0.
- [limits-of-the-inputs](limits-of-the-inputs.md): Faults of a worker or a scan that nothing can show.
- [failing-tasks](failing-tasks.md): What an error in a task does.
- [crowd](crowd.md): Serving 1,000 workers.
- [a-full-leader](a-full-leader.md): One HTTP server, idle workers that rest, and why a lost rack overloads a facility's leader.
- [ledger](ledger.md): Why an etcd member is never restarted as it was.
- [wrong-ledger-disks](wrong-ledger-disks.md): Why no single old, foreign or trial disk erases a scan.
- [ledger-snapshots](ledger-snapshots.md): Why a snapshot looks like a power cut, and which nodes a restarted ledger must hear.
- [ledger-rebuild](ledger-rebuild.md): Losing the whole ledger, and starting without a member.
- [ledger-cost](ledger-cost.md): Reads with one write, shared commits, and less polling.
- [ledger-voters](ledger-voters.md): Taking the vote from a member that stays away.
- [ledger-damage](ledger-damage.md): Proving that a key is absent, and why etcd's files are still parsed.
- [ledger-room](ledger-room.md): A ledger on a full disk, and one that has grown large.
- [ledger-connections](ledger-connections.md): One connection to each ledger member.

## The tail

- [baseline](baseline.md): The first version that did the job.
- [when-to-fetch](when-to-fetch.md): Why workers fetch and compute during the scan.
- [many-scans](many-scans.md): Settings from elsewhere, patterns, one grey range, and the callback for Bluesky.
- [bluesky-callback](bluesky-callback.md): Reading a run's files in a process of their own, retakes, and lost frames.
- [kept-bands](kept-bands.md): The workers' cache of frames, and how a re-run finds it.
- [task-and-chunk-sizes](task-and-chunk-sizes.md): Rows a task, angles a chunk and prefetch depth.
- [placement](placement.md): Where slices are saved first.
- [kestrel-tail](kestrel-tail.md): The first runs at full size, and why slices are rounded.
- [full-size-runs](full-size-runs.md): The runs of 0.5.0 on 64 workers, and what they found.
- [full-size-0.6](full-size-0.6.md): The runs of 0.6.0 on 64 and 256 workers, and the variants that lost.
- [full-size-before-0.5](full-size-before-0.5.md): Earlier versions' figures at full size.
- [series-and-stragglers](series-and-stragglers.md): Acknowledgements in a series, stragglers and lost leases.
- [returning-early](returning-early.md): Returning results before the scan ends to finishers, which was not adopted.
- [sectors](sectors.md): Returning finished cells of the spectrum during the scan, and correcting them late.
- [late-scans](late-scans.md): Phase retrieval, full turns, few angles and the exact pass, before the closing flats and the centre.
- [rounding-by-the-noise](rounding-by-the-noise.md): Halving the slices, one bound for rounding and late corrections, and the noise in the flats' change.
- [engine-cpu](engine-cpu.md): The engine's roofline, and what each change gained.
- [parts](parts.md): Batches of parts, drafts that outlast a restart, and where the tail of an ordinary scan goes.
- [sectors-at-full-size](sectors-at-full-size.md): Whether the scaled tails hold on 64 machines.
- [where-the-time-goes](where-the-time-goes.md): Each step of each recipe on 64 workers, beside its limit, and why the last ones were last.
- [one-sum](one-sum.md): Half acquisitions in sectors, no more layers, and an earlier centre.
- [drawn-streaks](drawn-streaks.md): The decoder draws what few angles make of late lines.
- [ten-gigabytes](ten-gigabytes.md): How near separate machines come to a facility at 10 GB/s.
- [last-frame](last-frame.md): What an ordinary scan waited for after its last frame, and what the link leaves as the floor.
- [pending-frames](pending-frames.md): Why workers hear of the last frames before their records, and stores push no bands.
- [cores-of-a-worker](cores-of-a-worker.md): One core for each 16 rows, in processes and not threads, and what page faults and the interpreter cost a worker.
- [closing-and-cores](closing-and-cores.md): The roofline of a slice in sectors, a cheaper closing, even shares for a worker's cores, and awaited rows that close alone.
- [fans](fans.md): Spreading neighbouring rays together, closing with fewer rays, and the whole scan on one server.
- [sums-in-files](sums-in-files.md): Adding a scan as it comes when its sums are ten times the workers' memory.
- [layers](layers.md): Sending most of each slice before the scan ends, and workers in the tier.
- [crowding](crowding.md): Slow stores, windows that did not bind, and a second cut that lost.
- [sums-memory](sums-memory.md): Making the memory for sums ready when a worker starts.

## Reconstruction

- [engine-choice](engine-choice.md): Why the engine sums on a frequency grid.
- [float-kernel](float-kernel.md): The back-projection that it replaced.
- [center-search](center-search.md): Finding the rotation centre.
- [full-turns](full-turns.md): Weighting a turn about an axis off the middle.
- [half-acquisition](half-acquisition.md): Stitching without resampling, and the setting `sharp`.
- [bad-pixels](bad-pixels.md): Which pixels are mended, and how.
- [bad-frames](bad-frames.md): Leaving out bad frames while the scan runs.
- [frames-of-zeros](frames-of-zeros.md): Why the cluster skips frames of zeros, as files do.
- [zingers-and-flats](zingers-and-flats.md): Taking out zingers, and following a beam that changes.
- [steps](steps.md): One seam for corrections, ours and a beamline's own.
- [steps-take-turns](steps-take-turns.md): Pausing the processes of steps and their trials, and bounding their memory.
- [geometry](geometry.md): One map for a tilt, shifts and a lens.
- [helix](helix.md): Helical scans, as storeys that are each an ordinary scan.
- [rings](rings.md): Removing rings while the scan runs.
- [phase-retrieval](phase-retrieval.md): Paganin's filter on tasks that hold only some rows.
- [consistency-check](consistency-check.md): Checking a scan against its own frames.
- [false-findings](false-findings.md): Blaming fewer sound scans, without losing a true finding.
- [guesses](guesses.md): One fixed set of scans for the search, the report and stacks, and what it showed of each guess.
- [binning-and-tilt](binning-and-tilt.md): Binning for quick trials, and correcting a tilted axis.
- [alignment](alignment.md): Telling which motor to move, and naming a lean along the beam.
- [beamline-troubles](beamline-troubles.md): Slits, things that do not turn, outliers, moving stripes and wrong optics.

## Data in and out

- [files-without-guesses](files-without-guesses.md): What a list of angles covers, unwritten angles, and choosing among series.
- [what-files-record](what-files-record.md): One value for a frame's ids, exposure, mask, offset and flips, and which guesses went.
- [following-files](following-files.md): Sending a scan while its files are written, and when a frame is whole.
- [watching](watching.md): How `watch` knows what it has sent, and how events are kept.
- [files-as-series](files-as-series.md): Fitting a long or four-dimensional file to even steps.
- [stacks](stacks.md): When two scans' overlaps match.
- [reading-files](reading-files.md): Reading awkward files, and letting the frames choose among readings.
- [connector-leads](connector-leads.md): Leads on the connectors.
- [spool-drafts](spool-drafts.md): Letting a bridge's frames outlast a kill.
- [spooling-first](spooling-first.md): Letting sending give way to a bridge's drafts.
- [ignored-triggers](ignored-triggers.md): Telling an ignored trigger from a stall or a coarse clock.
- [bridges](bridges.md): Giving a streamed frame its place, and holding it.
- [marked-frames](marked-frames.md): Why neither timing nor brightness decides what a streamed frame is.
- [viewers](viewers.md): Serving any part of a volume, whose slices decode only whole.
- [synthetic-detector](synthetic-detector.md): How synthetic scans are made and sent.
- [export](export.md): How exports are written and resumed.
- [health](health.md): Judging the cluster once, and what a storm of refusals may cost.
- [web-page](web-page.md): What the page asks of the cluster.
- [simplifying](simplifying.md): What could go from the ways in and out, and what could not.

## Access and running

- [new-secret](new-secret.md): Changing the secret while the cluster serves.
- [tokens](tokens.md): Groups' tokens, and revoking them.
- [roles](roles.md): A credential for each role.
- [tls](tls.md): Certificates that need no keeping, and what TLS costs.
- [link-relay](link-relay.md): The capped link of a local cluster.
- [local-collapse](local-collapse.md): Making the collapse of many workers happen on one machine.
- [local-ports](local-ports.md): Keeping a local cluster's ports its own.
- [other-pythons](other-pythons.md): Running on conda-forge's Python and on 3.14.

## Checking

- [bugs-of-0.9](bugs-of-0.9.md): The state of every bug that is known in 0.9.0.
- [costs-of-0.12](costs-of-0.12.md): The first fixes, timed in turn with 0.11.0.
- [bugs-of-0.11](bugs-of-0.11.md): The state of every bug that is known in 0.11.0, and what was not verified.
- [leads-on-the-leader-and-limits](leads-on-the-leader-and-limits.md): What became of the leads on the leader, the limits and the commands.
- [checker](checker.md): The outside checker, and what it found.
- [steady-tests](steady-tests.md): Virtual time, stated capacities, counting in a real cluster, and the stages of CI.
- [simulator](simulator.md): The whole cluster in one process, from a seed.
- [simulator-finds](simulator-finds.md): Its disks and faults, whether it has teeth, and the bugs that its seeds have found.
- [fault-runs](fault-runs.md): Results of fault runs.
- [outside-record](outside-record.md): A second client and judge for the promises of 0.9.0, and four faults that were found.
- [admitted-faults](admitted-faults.md): A verdict on each fault that 0.7.0 admitted, and why its limits stay.
- [weakened-checks](weakened-checks.md): A verdict on each check that had been loosened.
- [review-of-changed-checks](review-of-changed-checks.md): An outside verdict on the later changes to the checks.
- [review-of-changed-checks-0.12](review-of-changed-checks-0.12.md): An outside verdict on the checks and promises that 0.12.0 changed.
- [manual](manual.md): What a newcomer could not follow, and how the manual was rewritten.
- [earlier-figures](earlier-figures.md): Measurements of earlier releases that the manual no longer gives.
- [bugs](bugs.md): Each bug that was found up to 0.7.0, with its test.
- [assumptions](assumptions.md): What the code assumes about other systems.
