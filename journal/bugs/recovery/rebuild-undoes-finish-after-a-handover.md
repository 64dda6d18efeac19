# `rebuild` undid the `finish` of a series that was handed over

Found on 0.11.0 by a model that tested it from outside: `rebuild_undoes_finish_after_handover`.

**How it showed.** 6 to 10 of 24 series came back without their end.

**Cause.** A declaration's number counts what it tells, but did not count a handover. An audit took the next number for that, and `finish` then tied with it.

**Fix.** The handover counts.

**Test.** `test_a_declaration_with_an_end_outranks_the_one_that_an_audit_wrote_for_a_handover` in `tests/system/test_restoring.py`.
