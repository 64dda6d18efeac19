# A throttled bucket grew without end

Found by a model testing the archive from outside, with `throttled_bucket_grows_for_ever`.

A bundle that failed twice in a row counted as unreadable, and was written again. Nothing is ever removed.

A 429 or a 503 now means busy. It is waited for, up to 1.5 s, and is never taken for damage, apart from MinIO's own code for that. After any other error the server must first answer a listing, so an outage writes nothing again either.
At first readers waited just as long, and ran out of time behind one busy object. They now pause once, and turn to the other copy.

`test_a_busy_server_gets_nothing_written_again` and `test_a_moments_outage_gets_nothing_written_again` show it.
