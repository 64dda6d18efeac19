# A series without volumes could not be shown

Found by a model that used the page in Chromium. A series that ended within its first window gave "This scan cannot be shown".

The page asked for volume 0 regardless. It now says that there is no volume, and why.

See `test_a_series_that_ended_before_its_first_volume_has_a_page`.
