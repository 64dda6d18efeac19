"""A backup is of one moment, even if reading it takes longer than etcd keeps a revision."""

from slicefarm.ledger.etcd import gateway as etcd
from slicefarm.ledger.etcd.disk import Disk
from slicefarm.ledger.etcd.keyspace import Keyspace
from slicefarm.ledger.etcd.layout import Contents, sealed_put
from tests.ledger.test_revisions import lone_etcd


async def test_a_backup_outlasts_compactions_and_has_the_changes_to_pages_that_it_had_read(tmp_path):
    records, read, compactions = {b"data/%d/%03d" % divmod(k, 200): b"old" for k in range(1000)}, [], 0

    async def read_slowly(*asked):
        nonlocal compactions
        if len(read) > 150:
            changed, deleted, followed = read[0], read[70], read[140]
            read.clear()
            if (compactions := compactions + 1) <= 2:
                records.update(written := {changed: b"new", followed + b"+": b"new"})
                del records[deleted]
                await keyspace.commit([*map(sealed_put, written, written.values()), etcd.delete(etcd.only(deleted))])
            revision = (await keyspace.commit([])).header.revision
            await gateway._post("kv/compaction", {"revision": revision}, dict)
        page = await read_own_copy(*asked)
        read.extend(record.key for record in page.kvs if record.key in records)
        return page

    async with lone_etcd(Disk(tmp_path)) as gateway:
        await (keyspace := Keyspace(gateway)).load(contents := Contents(records=records))
        await keyspace.open(contents.next_founding("cluster"))
        read_own_copy, gateway.read_own_copy = gateway.read_own_copy, read_slowly
        assert (await keyspace.snapshot()).records == records
    assert compactions > 2
