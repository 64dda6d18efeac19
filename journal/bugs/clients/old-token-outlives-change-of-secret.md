# The old operator's token fetched tokens of the new secret

Found in 0.9.0 by a model testing tokens and viewers from outside.

**How it showed.** During a change of the secret, the old operator's token repeated the request that had issued a group's new token. It was given that token, which worked after the third pass.

**Cause.** Every token was sealed with the newest secret, whichever had let the caller in.

**Fix.** A token is sealed with the secret of the operator's token that asks for it, as links already were. The route looks at that token itself, and takes no other node's word for it.
Answering a repeat only to its first asker was not needed, since all that the old token now gets ends with it.

**Tests.** `tests/access/test_new_secret.py`, after the first pass and after the second. That test used to issue the group's new token with the old operator's file, which relied on the bug. It now uses the new one.

## A false standby

A model that read the fix saw a second way. Whoever has the old *secret* can call the leader as a standby, and name the new secret's key for the links. Those then outlasted the change.
The leader now signs with the old key for every connection that showed the old secret. A true standby with that secret names the old key anyway, so this costs nothing.
The test is `test_a_standby_with_the_old_secret_gets_no_link_of_the_new_one`.
