# A standby skipped the leader's checks, and requests outlived a revocation

Found by two models testing access and clients' records from outside. Scripts: `access/standby_cuts_path_at_hash`, `access/standby_links_outlive_revocation`,
`access/held_request_outlives_revocation` and `record/held_request_outlives_revocation`.

**How it showed.** Through a standby, the group `lab#2` listed the scans of `lab`, and a DELETE hit another scan. Links in an overview that came through a standby
worked for ever. A held request whose token was revoked ended in a 409 that told what had become of the scan.

**Cause.** The standby checked one reading of the URL and sent it on as text, which the leader parsed anew and ran with no guard. So links in a body kept the operator's signature.
The guard checked a token again only after a GET that succeeded.

**Fix.** A standby sends the path, the query and the token's holder apart, and the leader passes the request through its own guard. The guard checks the token on every exit,
but for a plain 503. A request whose body came slowly is checked again before it changes anything, at coordinators and stores. Nobody had reported that case.

**Cost.** Links with the operator's signature are signed for a new purpose, since the leaked ones cannot be told from them. So the operator's links of earlier releases end too.

**Tests.** `tests/access/test_through_a_standby.py`.
