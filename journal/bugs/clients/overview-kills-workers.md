# Previews were outside the worker's memory and the link's allowance

Found by two models that tested the cluster from outside: `control/overview_kills_workers`,
`access/overview_kills_limited_worker` and `control/overview_takes_the_link`.

**How it showed.** One reader asked for the overview of a scan with phase retrieval. Workers with 1 or 1.5 GB were
killed within a few requests. On a full link, another scan's tail grew from 13 s to 109 s.

**Cause.** Up to 64 sketches each fetched up to 32 MB, and held it while they waited for a core. The leader's allowance
counted only the pictures that came back.

**Fix.** Previews have 15% of the worker's memory. Each works out what it needs, for frames, sum and image, and takes
that before it gathers anything. A sketch that would not fit takes fewer projections, and one that cannot fit is not
made. A preview ends with its job, so that it does not keep the job's sums. The leader tells each worker its part of
what is spare of the link, and sketches are paced to that. One that nobody wants any more by its turn fetches nothing.

**Cost.** Overviews of scans with margins come more slowly, above all on a full link. A worker with little memory makes
rougher sketches, or none, and no previews of very wide slices.

**Tests.** `tests/worker/test_previewing.py`.
