# The client did not wait for a series' first `latest` volume

Found by a model testing the client from outside. `volume` and `wait` raised `not_final` long before `wait_s`, since they took the 409 of its status for the end.

Both now wait for a first volume while the series has not ended. A first version polled for ever on a series that was complete with none, as another model found.

**Test.** `test_the_client_waits_for_a_first_latest_volume_while_there_is_hope`.
