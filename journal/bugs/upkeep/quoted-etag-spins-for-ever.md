# `begin-archive` passed servers that cannot serve

Found by a model testing the archive from outside, with `quoted_etag_spins_for_ever` and `begin_archive_never_checks_listing`.

The probe tried only a wrong `If-Match`, and looked for its object with a GET. So a server that refuses every condition passed, and a store then repeated its write without end. One with late listings passed too, and got nine copies of a scan.

The probe now lists its object and replaces it, by the calls that the stores use. A swap of the identity that is turned down 20 times counts as refused, and nothing is erased meanwhile.
Sending the ETag without its quotes would suit that server, but the standard asks for them, and no other could be tried here.

`test_a_server_that_would_stop_the_archive_is_refused` and `test_a_swap_that_is_always_refused_is_given_up` show it.
