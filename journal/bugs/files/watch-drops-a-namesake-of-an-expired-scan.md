# `watch` never sent a new file with an expired scan's name

Found by a model testing the operator's tools from outside.

It said "was deleted, and is not sent again", although the file held a new acquisition. A deleted scan leaves nothing to compare with.
`watch` now notes each scan's first and last projection by the scan's name, and sends a file that has others. The first alone did not tell two simulated scans apart. Comparing the file's time with the scan's was rejected: a copy would bring back what a user had deleted.
Without the note, as for a scan that another user or 0.11.0 sent and that is gone already, the file is still taken for the deleted one.

`test_a_new_acquisition_is_sent_although_its_name_is_that_of_a_scan_that_is_gone` shows it.
The first fix wrote that note only for files that were finished when `watch` saw them. A model testing it from outside deleted a scan that had been followed, and its retake was not sent: `test_so_is_one_whose_namesake_was_followed_while_it_was_written`.
