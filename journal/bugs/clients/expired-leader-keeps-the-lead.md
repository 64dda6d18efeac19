# A leader whose certificate had expired stopped every client

Found by a model testing access from outside (`expired_leader_keeps_the_lead`).

**How it showed.** Only the leader's certificate expired. Nodes kept their open connections, so it led on. Neither clients nor the sound standby could verify it, and no request was answered.

**Cause.** Its expiry counted only in the verdict.

**Fix.** It steps down once its roll call finds a standby that could lead. Without one it stays, so that running scans can end.

**Cost.** One takeover. A leader that takes no new connections for another reason still keeps the lead.

**Test.** `test_a_leader_whose_certificate_has_expired_steps_down_only_for_a_sound_standby`.
