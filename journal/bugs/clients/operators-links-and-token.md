# The operator's links could not be ended, and its token went to the stores

The manual of 0.9.0 admitted both. The client's part was found by a model that read the code for this fix.

**How it showed.** A leaked link that the operator had made worked for up to 366 days, unless the secret was changed. The deployment's first scan was
sent with the operator's token, which gives each store control of the cluster.

**Cause.** Such a link was signed by the secret alone. Besides the manual's steps, the client sent its token along with the links of overviews and of
early parts, which need none.

**Fix.** `POST S/links` by the operator issues a read-only token for that link alone, whose text is never shown. It is listed and revoked like any
other, and nodes of 0.9.0 honour it. The client sends no token with any link, and the manual's examples send frames with a group's file.

**The links in redirects, and those of 0.9.0,** have no token, since one for each would make every read write to the ledger. They are revoked by their
signatures instead, and each node reads that one list while such links are in use. A picture's link is always the same, so after a revocation the operator gets a successor.
A model testing this got a fresh link for a revoked one, from a store that could not reach the ledger and sent the reader on. A store now passes on the very same link, and signs none.
One token for all redirects lost: revoking it would fail every export under way, and stores of 0.9.0 would charge those reads to a group.

**Without their URLs,** those could still be ended only with the secret. Each now belongs to an *edition*, which is listed and revoked like a token. Plain signatures are the first edition, and later
links name theirs. Stores of 0.9.0 know of none, so that revocation is refused until the upgrade is finalised. For its 2 s, the operator's own reads can get 401.
A model testing this could not revoke a later edition's link by a URL with a query, which is now cut off.

**A failed attempt.** At first a restore ended these links, as it ends every token. But those of 0.9.0 outlast a restore. So a link now works unless it is
known to be revoked, and each revocation is also left on the stores. A leader collects those whenever a store starts, and `rebuild` does too.
A model testing upgrades then found that a coordinator of 0.9.0 revokes a link in the ledger alone. So the leader now tells the stores of the ledger's revocations too.

**Cost.** Each such link leaves a record in the ledger, and its viewers count against the group's share. After a restore, a revoked link can work for the
few seconds until the leader has heard from a store that noted it.

**Tests.** `tests/viewing/test_faults.py`, `tests/viewing/test_restored_links.py` and `tests/test_documents.py`.
