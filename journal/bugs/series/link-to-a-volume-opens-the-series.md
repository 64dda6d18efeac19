# The page's link to one volume opened the whole series

Found in 0.9.0 by a model testing the web page from outside.

**How it showed.** A link that was made while volume 12 was on show opened all 19, beside the words "Whoever has it can read this volume".

**Cause.** The page asked for a link to the scan, and left out the volume.

**Fix.** It asks for the volume on show, and names its number, since the page may move on to a later one.

**Tests.** `test_a_series_is_followed_until_the_user_turns_to_a_volume`, in Chromium.
