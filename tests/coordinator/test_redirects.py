from types import SimpleNamespace

from slicefarm.coordinator.api.reading import redirect
from slicefarm.model.messages.stores import StoreReport
from tests.coordinator.stage import Stage, settings


def test_a_store_whose_one_report_got_through_a_cut_gets_readers_only_if_no_other_holder_is_heard():
    stage = Stage()
    stage.save(scan := stage.accept("g/a", settings(rows=1)))
    stage.fail_over()

    def report(name):
        stage.farm.store_reported(StoreReport(name=name, boot="1", free_bytes=10**12))
        stage.tick(0.1)

    def chosen():
        term, record = SimpleNamespace(farm=stage.farm), scan.records["flats/0"]
        links = {redirect(term, scan, "flats/0", record).headers["Location"] for _ in range(40)}
        urls = {store.name: stage.config.url(store, "tier") for store in stage.config.stores}
        return {name for name, url in urls.items() if any(link.startswith(f"{url}/") for link in links)}

    report("s0")
    assert chosen() == {"s0"}
    report("s1")
    report("s1")
    assert chosen() == {"s1"}
    report("s0")
    assert chosen() == {"s0", "s1"}
