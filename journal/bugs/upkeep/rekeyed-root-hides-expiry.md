# An expired root went unseen beside a successor of the same name

Found by a model testing access from outside (`expired_rekeyed_issuer_unseen`).

**How it showed.** `authority` listed an old root, and a new one with the same name and another key. When the old one expired, nobody new could call the store that it had signed for. Health said that all was well.

**Cause.** Issuers were matched by name, and the latest date counted.

**Fix.** Among those of that name, only the ones whose signature verifies count. If none does, as with a kind of signature that the library lacks, the name decides as before. It costs nothing.

**Test.** The last case of `test_a_certificate_ends_with_its_issuers`.
