# A token in force got the 401 of a revoked one

**Found by** the checker: seeds 134 and 138 of `python -m checker campaign` broke `tokens_work`. Both ran on e22635a.

**How it showed.** A status poll at a standby got 401, just as another token of its group was revoked. A client takes that for final, and gives up.

**Cause.** Polls of one scan that wait together shared one answer if they were of one group. The standby still trusted the revoked token for a moment, and passed its poll on.
The leader had read the revocation, and its 401 went to all who shared that poll. The leader has checked such tokens only since [a standby's requests pass its guard](standby-skips-the-leaders-checks.md), so no release had this bug.

**Fix.** Only polls with the same token share an answer. No other request shares one.

**Cost.** A group that polls one scan with several tokens has one answer made for each. It was not timed.

**Test.** `test_a_poll_does_not_get_the_refusal_of_another_token_of_its_group`.
