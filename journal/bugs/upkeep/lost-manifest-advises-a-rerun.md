# A scan without a manifest advised a re-run that is refused

A model that followed the manual [noted it](../../manual.md).

**How it showed.** The status advised an incomplete re-run, which needs the lost recipe.

**Cause.** One message served all lost frames.

**Fix.** With the manifest lost, it advises fetching what is left.

**Cost.** None.

**Tests.** `test_a_scan_that_has_lost_its_manifest_advises_no_rerun_that_is_refused`.
