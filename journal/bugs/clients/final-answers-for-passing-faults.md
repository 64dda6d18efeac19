# A repeat got 410, and a passing fault a final 409

Found by two models testing the stores and clients' records from outside. Scripts: `record/repeated_rerun_gets_410` and `stores/overview_denies_published_slices`.

**How it showed.** A repeated `PUT` of a finished re-run got 410 once its lender was deleted. While stores were away, the overview of a complete scan said that there was none.

**Cause.** The lender and the original were looked up before the name. The overview dropped each row's 503, and then reported that it had no rows.

**Fix.** A taken name is compared first. An overview with no row gives the error that it met.

**Cost.** An overview with no readable row is now a 503, so its reader waits for the stores. The order of the look-ups costs nothing.

**Tests.** The two last tests of `tests/system/test_reruns.py`.
