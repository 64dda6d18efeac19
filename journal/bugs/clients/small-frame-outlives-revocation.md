# A request that waited for its turn was carried out after its token's revocation

**Found by** a model testing tokens from outside, as a lead from reading the code. It was shown by tests, and not on a whole cluster.

**How it showed.** A frame whose body had come with its headers could wait 20 s at a busy store. If its token was revoked meanwhile, the sender got 401,
but the frame was saved. A `DELETE` that waited up to 1.5 s at a busy coordinator was the same. That breaks "no node accepts the token".

**Cause.** The token was checked again only after a body had been waited for.

**Fix.** A store checks after each frame's turn has come, and a coordinator after that of every request that can change something. Reads are checked
before their answer leaves, as before.

**Cost.** One more look-up in memory for each small frame. It was not timed.

**Tests.** `test_a_small_frame_is_not_saved_if_its_token_was_revoked_while_it_waited_for_its_turn` and
`test_no_change_is_begun_for_a_token_that_was_revoked_while_it_waited`.
