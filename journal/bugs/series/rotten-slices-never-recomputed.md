# Slices that rotted in the archive were not recomputed

Found by models that tested the archive and series from outside. Script: `outside/rotten_slices_never_recomputed`.

**How it showed.** With both bundles damaged on MinIO, the slices got 503 for ever, although all frames were sound. A lost slice of an archived series stayed lost in a folder too.

**Cause.** MinIO answers with an error for a rotten object, and the scrubber gave up on the whole scan at any blob that it could not read. It also never looked up a segment's volumes.

**Fix.** A check says which unreadable blobs can be written anew with no harm, as in a new bundle. Such slices count as unreachable, and are recomputed. The scrubber finds the volumes as an audit does.

**Cost.** A bucket that fails only on those objects for a while causes needless computing, behind all other work.

**Tests.** `test_slices_whose_bundles_keep_failing_are_recomputed_also_in_a_series`.
