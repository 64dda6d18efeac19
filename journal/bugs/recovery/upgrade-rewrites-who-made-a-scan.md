# After an upgrade, every recipe named the new release

Found by a model that tested upgrades from outside. Script: `recovery/upgrade_rewrites_who_made_a_scan`.

**How it showed.** Scans of 0.4.0 to 0.8.0 said `software: slicefarm 0.9.0`, although the changelog says by release which results may be wrong.

**Cause.** The recipe was filled in with the running release.

**Fix.** The header keeps the release that accepted the scan, or gave it its engine. For older scans it follows from the engine.

**Cost.** About 25 bytes for each header. Releases that shared an engine are named together.

**Tests.** The last in `tests/coordinator/test_restoring.py`.
