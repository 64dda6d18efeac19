# A full bucket could not be emptied

Found by a model testing the archive from outside, with `full_bucket_cannot_be_emptied`.

Some servers answer 403 at their quota. Any 403 was taken for a lack of rights, with which nothing may be erased. The codes for quotas now mean full, as in a folder, and get no advice about keys.

`test_a_full_bucket_can_be_emptied` shows it.
