# With a system's bundle as the authority, large slices could not be read

Found by a model testing access from outside (`big_authority_breaks_reads`).

**How it showed.** With an `authority` of 220 kB, `export` failed with "Argument list too long" for slices of 1 MiB or more.

**Cause.** The processes that decrypt large answers got the text in one environment variable, and Linux allows 128 KiB for one.

**Fix.** It is split over several. Linux usually allows 2 MiB for all together. It costs nothing.

**Test.** `test_an_export_trusts_the_clusters_own_authority` also tries a bundle of 200 kB.
