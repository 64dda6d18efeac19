# One flipped bit stranded a whole spool

Found by a model testing the bridges from outside, with `damaged_state_strands_spool`.

`open_spool` gave up on a damaged `state` before it looked at the two drafts beside it. The latest sound draft now stands in, as after a kill. If all three are damaged, the spool is still refused.

`test_a_draft_stands_in_for_a_damaged_state` shows it.
