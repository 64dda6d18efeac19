from slicefarm.coordinator.broadcast import Broadcast
from tests.coordinator.stage import Stage


async def test_a_blob_that_is_noted_on_one_store_which_was_not_asked_is_not_on_the_others():
    fleet = Stage().farm.fleet
    listings, _ = await Broadcast(fleet).list_scan(None, "5c", empty=list(fleet.stores))
    listings["s0"].sound.add("declaration.1.d")
    assert [store for store, listing in listings.items() if listing.sound] == ["s0"]
