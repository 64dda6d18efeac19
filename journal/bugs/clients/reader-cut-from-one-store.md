# A reader who could not reach one store got no volume

Found by a model testing the clients from outside. Script: `clients/reader_cut_from_one_store`.

**How it showed.** With one of three stores cut off from the reader alone, `export` and `Client.volume` gave up after 60 s.

**Cause.** For several slices at once the leader always names the same store, and nothing told it of the failure.

**Fix.** A redirect also names the other stores at which the link works. The client avoids a store that it could not reach for 30 s, if there is another.
Choosing at random at the leader would have cost every reader half of each batch. The web page needs no such header: it asks for one picture at a time, and the leader draws that store at random.

**Cost.** Each redirect has one more header.

**Test.** `test_a_reader_that_cannot_reach_a_store_takes_the_other_copy`, in `tests/client/test_requests.py`.
