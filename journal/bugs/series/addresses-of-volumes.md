# The page misread addresses of volumes

Found by a model that used the page in Chromium. `?volume=999` showed 999 beside the last volume, and a volume's own name gave "No such scan".

Only the volume that was fetched was kept in range, and not the choice that the field shows. Now the choice is, and the router knows volumes' names.

See `test_an_address_beyond_the_last_volume_gives_the_number_of_the_one_on_show` and `test_a_volumes_own_name_opens_it`.
