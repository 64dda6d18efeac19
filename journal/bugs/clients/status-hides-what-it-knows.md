# `status` and the page hid a loss, a refusal, and pictures

Found by a model testing the operator's tools from outside.

| Script | How it showed | Cause | Fix |
|---|---|---|---|
| `status_command_hides_the_loss` | For a scan whose manifest was lost or out of reach, the command failed after 60 s and the page stayed empty | Both also needed the recipe | If the status lists anything as missing, both show its warnings without the recipe |
| `status_command_misses_refusal` | No reason was given for a refusal once the group had 20 later ones | The list was not narrowed | It asks for that name |
| `awkward_hosts` | The page had no pictures if the stores' names held an underscore | Chromium drops such a host from the page's policy | The policy allows any host at those ports |

**Cost.** `status` waits only 5 s for the recipe of such a scan, and its JSON may then have none. With such host names, the page may talk to more hosts.

**Tests.** `test_a_refusal_is_found_behind_many_later_ones` and the one after it in `tests/export/test_managing.py`,
`test_a_scan_whose_recipe_is_out_of_reach_shows_its_warnings_until_it_is_back` in `tests/web/test_scan.py`, and the last in `tests/web/test_list.py`.
