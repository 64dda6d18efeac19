"""A cluster whose archive is a bucket on a real S3 server."""

import contextlib
import random
import shutil
import threading

import psutil
import pytest

from slicefarm import Client
from slicefarm.local.cluster import local_cluster
from slicefarm.model.errors import Problem
from tests.plans import steady_plan
from tests.s3 import error
from tests.system.commands import succeeds
from tests.system.farm import Farm, scan_path
from tests.system.scans import random_scan
from tests.system.test_rebuilding import lose_ledger
from tests.system.test_reruns import as_if_sent, rerun
from tests.system.test_retention import archive, archived, blobs_on
from tests.system.test_series import begin, finish, random_series, send, volume
from tests.waiting import eventually

pytestmark = pytest.mark.uncached


@contextlib.contextmanager
def running(folder, **plan):
    plan = steady_plan(workers=1, stores=2, store_cores=1, **plan)
    with local_cluster(folder, plan) as file, contextlib.closing(Farm(file)) as farm:
        yield farm


def warns(farm, scan, words):
    eventually(lambda: any(words in warning for warning in farm.status(scan)["warnings"]))


def test_scans_and_series_are_read_rerun_and_rebuilt_from_the_bucket(bucket, tmp_path):
    with running(folder := tmp_path / "farm", archive_dir=bucket.location, s3_access=bucket.file) as farm:
        succeeds("begin-archive", "--cluster", farm.file)
        farm.run(scan := random_scan())
        archived(farm, scan)
        begin(farm, series := random_series(48))
        send(farm, series, range(48))
        assert finish(farm, series, 48).ok
        farm.wait(series)
        archived(farm, series)

    lose_ledger(folder, None)
    with running(folder) as farm, Client.from_file(farm.file) as client:
        succeeds("rebuild", "--cluster", farm.file)
        farm.check(scan)
        farm.check(volume(series, 3))
        assert client.volume(scan.name).tobytes() == scan.reference.tobytes()
        assert farm.get(f"{scan_path(scan.name)}/flats/1").content == scan.frames["flats"][1].tobytes()
        assert farm.get(f"{scan_path(scan.name)}/region?z=1:2").content.endswith(scan.reference[1].tobytes())
        assert rerun(farm, scan, center=7).ok
        farm.check(as_if_sent(scan, center=7))
        assert farm.ask("PUT", f"{scan_path(series.name)}/reruns/twin", json={}).ok
        assert client.volumes("tests/twin")[2].tobytes() == volume(series, 2).reference.tobytes()


def test_errors_and_outages_cost_only_time(bucket, tmp_path):
    with running(tmp_path / "farm", archive_dir=bucket.location, s3_access=bucket.file) as farm:
        farm.run(scan := random_scan())
        archive(farm, scan)
        warns(farm, scan, "begin-archive")
        bucket.fault = lambda request: error(507, "QuotaExceeded") if "second-copies/" in request.path else None
        assert farm.ask("PUT", "/v1/cluster/archive").ok
        warns(farm, scan, "QuotaExceeded")
        bucket.write_access(secret_key="wrong")
        warns(farm, scan, "Check the keys")
        assert len(blobs_on(farm)) >= 2 * (len(scan.slots) + scan.rows)

        faults, dice = ["hang up", "cut short", error(500, "InternalError"), *[None] * 17], random.Random(0)
        bucket.fault = lambda _: dice.choice(faults)
        bucket.write_access()
        archive(farm, scan)
        eventually(lambda: farm.status(scan)["archive"] == "done", patience_s=200)
        bucket.fault = lambda _: None
        eventually(lambda: not blobs_on(farm))

        bucket.fault = lambda _: "hang up"
        farm.run(random_scan())
        eventually(lambda: farm.cluster()["unreachable_scans"])
        assert not farm.cluster()["lost_scans"]
        for key in bucket.keys("bundle-"):
            if not key.startswith("second-copies"):
                bucket.objects.delete(key)
        bucket.fault = lambda _: None
        farm.check(scan)
        eventually(lambda: not farm.cluster()["unreachable_scans"])
        eventually(lambda: len({key.split("/")[0] for key in bucket.keys("bundle-projections")}) == 2)

        assert farm.ask("DELETE", scan_path(scan.name)).ok
        eventually(lambda: bucket.keys() == bucket.keys("identity-"))


def test_a_folder_s_archive_moves_to_a_bucket_which_a_copy_of_the_cluster_may_not_share(bucket, tmp_path):
    with running(folder := tmp_path / "farm", archive_dir=(old := tmp_path / "farm/archive")) as farm:
        farm.run(scan := random_scan())
        archived(farm, scan)
    moved = {"archive_dir": bucket.location, "s3_access": bucket.file}
    with pytest.raises(Problem, match="lacks all or part"), running(folder, **moved):
        pass
    for file in filter(lambda path: path.is_file(), old.rglob("*")):
        bucket.objects.put(str(file.relative_to(old)), file.read_bytes())
    shutil.rmtree(old)
    with running(folder, **moved) as farm:
        farm.check(scan)
        assert rerun(farm, scan, center=7).ok
        farm.check(as_if_sent(scan, center=7))
    shutil.copytree(folder, tmp_path / "trial")
    with pytest.raises(Problem, match="is a copy of"), running(tmp_path / "trial"):
        pass


def test_slices_whose_bundles_keep_failing_are_recomputed_also_in_a_series(bucket, tmp_path):
    with running(tmp_path / "farm", archive_dir=bucket.location, s3_access=bucket.file) as farm:
        succeeds("begin-archive", "--cluster", farm.file)
        farm.run(scan := random_scan())
        archived(farm, scan)
        begin(farm, series := random_series(24))
        send(farm, series, range(24))
        assert finish(farm, series, 24).ok
        farm.wait(series)
        archived(farm, series)
        rotten = {key.rpartition("/")[2] for key in bucket.keys("bundle-slices")}
        bucket.fault = lambda it: error(500, "InternalError") if any(name in it.path for name in rotten) else None
        for each in (scan, volume(series, 0), volume(series, 1)):
            farm.check(each)
        eventually(lambda: not farm.cluster()["unreachable_scans"] and not blobs_on(farm), patience_s=60)


def has_ended(process):
    with contextlib.suppress(psutil.NoSuchProcess):
        return process.status() == psutil.STATUS_ZOMBIE
    return True


def test_a_store_stops_while_the_bucket_hangs(bucket, tmp_path):
    with running(tmp_path / "farm", archive_dir=bucket.location, s3_access=bucket.file) as farm:
        succeeds("begin-archive", "--cluster", farm.file)
        asked, over = threading.Event(), threading.Event()
        bucket.fault = lambda _: asked.set() or over.wait()
        try:
            assert asked.wait(60)
            stores = [psutil.Process(farm.nodes[f"store-{k}"]["pid"]) for k in range(2)]
            for store in stores:
                store.terminate()
            eventually(lambda: all(map(has_ended, stores)), patience_s=15)  # A request takes 40 s to give up.
        finally:
            over.set()
