# A revoked token came back when its id was used again

Admitted by the manual of 0.7.0, and turned into a test by a model that listed the open bugs.

**How it showed.** A token was issued and revoked after the ledger's backup. After `accept-loss` its id was free, and issuing it again made the old token and its links work.

**Cause.** The text followed from the secret, the group and the id.

**Fix.** A token has a random salt, which is in its text, in its links and in its record. It is in force only with the record's salt. Earlier tokens have an empty one.
Deriving it from the mark of the loss would have missed a ledger that is started anew under the same secret.

**Cost.** Tokens and groups' links are 16 characters longer.

**Tests.** `tests/access/test_ends.py`, and `tests/access/test_proofs.py` with a token that 0.7.0 made.
