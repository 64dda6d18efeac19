# A re-run during a backup left it without a manifest

Found by a model that tested restores from outside. Four stores were copied one after another, and 7 of 24 scans lost their recipes.

**Cause.** A re-run has its source's manifest written anew. That went to any two stores, and the old one was dropped.

**Fix.** The new one goes to the stores that had the old one, unless they fail or are slow.

**Test.** `test_a_rerun_leaves_its_sources_manifest_on_the_same_stores`.
