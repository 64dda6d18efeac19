# `watch` sent a file again if it had lost both its cache and its lender

Found by a model testing `watch` from outside. With no note on a scan, it compared the file's flats with the borrowed ones.

A whole scan's recipe now says which kinds to leave out, with or without a note.

**Test.** `test_a_whole_scan_keeps_its_lender_although_the_cache_is_lost`.
