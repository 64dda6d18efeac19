# An expired certificate made a bridge forget its darks

Found by a model testing the clients and bridges from outside.

While no endpoint could be verified, the bridge passed over every `previous` lender for good. That scan and all later ones became final with a dark level of zero.
Each place had its own list of passing statuses, and took any other for an answer about the lender. Now `is_verdict` lists the answers that are about what was asked, a lender is forgotten only if it is gone,
and a scan that meets any 5xx is tried again in each round. `test_only_an_answer_about_a_lender_passes_it_over` shows it.

The same model finished a bridge's series by hand. Its later frames got 409 `finished`, and stayed in the spool for good. They are now set aside. `test_a_series_that_someone_has_finished_leaves_the_spool` shows it.
