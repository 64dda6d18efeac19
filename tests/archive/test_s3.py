"""The archive on a real S3 server."""

import random
import socket
import ssl
from concurrent.futures import ThreadPoolExecutor

import pytest
from msgspec.structs import replace

from slicefarm.archive.identity import Identity
from slicefarm.archive.scans import check_and_mend, names_in_either_tree
from slicefarm.blobs.bands import pack_frame, read_band
from slicefarm.blobs.format import in_memory
from slicefarm.ledger.places import Places
from slicefarm.model.buckets import load_access
from slicefarm.model.errors import Problem
from slicefarm.store.archiving.source import source_for
from tests.coordinator.stage import config
from tests.s3 import error

SHAPE = 512, 2


@pytest.fixture(autouse=True)
def without_backing_off(monkeypatch):
    monkeypatch.setattr("botocore.retries.standard.ExponentialBackoff.delay_amount", lambda *_: 0)


def archived(bucket, count=5, rows=4):
    names, dice = [f"projections.{index}.ab" for index in range(count)], random.Random(0)
    blobs = {name: bytes(pack_frame(name, dice.randbytes(rows * 1024), SHAPE)) for name in names}
    with bucket.archive().opened() as archive:
        for name, blob in blobs.items():
            archive.put(f"0a/{name}", blob)
        archive.sync("0a/")
    assert check(bucket, blobs).copies == dict.fromkeys(blobs, 2)
    return blobs


def check(bucket, blobs, kept=None):
    with (kept or bucket.archive()).opened() as archive:
        return check_and_mend(archive, "0a", blobs, None)


def bands(archive, blobs, rows):
    found = source_for(archive, print).read_bands("0a", list(blobs), SHAPE, rows)
    return found == [read_band(name, in_memory(blob), SHAPE, rows) for name, blob in blobs.items()]


def fetched_bytes(bucket):
    ranges = [map(int, asked.removeprefix("bytes=").split("-")) for *_, asked in bucket.requests if asked]
    return sum(last - first for first, last in ranges)


def test_many_small_frames_make_one_object_in_each_tree_and_are_read_in_few_requests(bucket):
    blobs = archived(bucket, count=2000)
    assert len(bucket.keys()) == 2 and len(bucket.requests) < 40
    bucket.requests.clear()
    assert bands(bucket.archive(), blobs, range(1, 3)) and len(bucket.requests) < 15


def test_a_band_of_a_large_frame_is_read_without_the_rest(bucket):
    blobs = archived(bucket, rows=2000)
    bucket.requests.clear()
    assert bands(bucket.archive(), blobs, range(900, 916))
    assert fetched_bytes(bucket) < sum(map(len, blobs.values())) / 30


def flipped(position):
    def damage(bucket, key):
        content = bytearray(bucket.objects.get(key))
        content[position] ^= 1
        bucket.objects.put(key, content)

    return damage


def truncated(bucket, key):
    bucket.objects.put(key, bucket.objects.get(key)[:500_000])


def rotten(bucket, key):
    (part,) = (bucket.files / key).glob("*/part.1")
    part.write_bytes(bytes(part.stat().st_size))


DAMAGE = {"blob": flipped(-1), "index": flipped(30), "its size": flipped(7), "truncated": truncated, "rotten": rotten}
DAMAGE |= {"gone": lambda it, key: it.objects.delete(key), "emptied": lambda it, key: it.objects.put(key, b"")}


@pytest.mark.parametrize("damage", DAMAGE)
def test_a_damaged_bundle_is_mended_so_that_the_other_tree_can_be_lost_next(bucket, damage):
    blobs, kept = archived(bucket, rows=200), bucket.archive()
    assert blobs.keys() <= {*kept.names("0a/")}
    first, _ = bucket.keys()
    DAMAGE[damage](bucket, first)
    assert (found := check(bucket, blobs, kept)).mended and {*found.copies.values()} == {2} and not found.trouble
    assert not check(bucket, blobs, kept).mended
    bucket.objects.delete("second-copies/0a/")
    assert bands(fresh := bucket.archive(), blobs, range(200)) and blobs.keys() <= {*fresh.names("0a/")}


def test_a_scan_with_a_rotten_bundle_is_listed_by_its_other_tree_only_if_that_is_finished(bucket):
    blobs = archived(bucket, rows=200)
    rotten(bucket, first := min(bucket.keys()))
    with pytest.raises(OSError, match=first):
        names_in_either_tree(bucket.archive(), "0a/")
    bucket.objects.put("second-copies/0a/scan.json", b"{}")
    assert blobs.keys() <= names_in_either_tree(bucket.archive(), "0a/")


FAULTS = {"down": "hang up", "cut short": "cut short", "busy": error(503, "SlowDown")}
FAULTS |= {"forbidden": error(403, "AccessDenied"), "no bucket": error(404, "NoSuchBucket")}
FAULTS |= {"a proxy's 404": (404, {}, b"<html>Gone</html>"), "a proxy's page": (200, {}, b"<html>Log in</html>")}


@pytest.mark.parametrize("part", ["", "bundle-"], ids=["everything", "bundles"])
@pytest.mark.parametrize("fault", FAULTS)
def test_what_cannot_be_read_just_now_is_not_taken_for_missing(bucket, fault, part):
    blobs, before = archived(bucket), bucket.keys()
    bucket.fault = lambda request: FAULTS[fault] if part in request.path else None
    assert check(bucket, blobs).forbidden.keys() == blobs.keys()
    with pytest.raises(OSError) as raised:
        bucket.archive().names("0a/")
    assert raised.type is not FileNotFoundError and bucket.keys() == before


@pytest.mark.parametrize("answer", [error(507, "Full"), (200, {"ETag": '"1"'}, b"")], ids=["refused", "dropped"])
def test_a_copy_counts_only_once_it_was_read_back(bucket, answer):
    blobs = archived(bucket)
    bucket.objects.delete("second-copies/0a/")
    bucket.fault = lambda request: answer if request.command == "PUT" else None
    assert (found := check(bucket, blobs)).copies == dict.fromkeys(blobs, 1) and found.trouble


@pytest.mark.parametrize("fault", FAULTS)
def test_an_identity_that_cannot_be_read_is_not_taken_for_missing(bucket, fault):
    Identity(bucket.objects, "identity-0").create(Places({"here"}))
    bucket.fault = lambda _: FAULTS[fault]
    with pytest.raises(OSError):
        Identity(bucket.archive(), "identity-0").is_there()


def test_slow_readers_who_outgrow_the_cache_fetch_no_slice_more_than_twice(bucket, monkeypatch):
    monkeypatch.setattr("slicefarm.archive.bundled._CACHED_BYTES", 1_600_000)
    slices = {f"0a/slices.{row}.ab": random.randbytes(200_000) for row in range(10)}
    with bucket.archive().opened() as archive:
        for key, content in slices.items():
            archive.put(key, content)
        archive.sync("0a/")
    readers = dict(zip(slices, map(bucket.archive().reader, slices), strict=True))
    for offset in range(0, 200_000, 40_000):
        assert all(readers[key](40_000, offset) == slices[key][offset : offset + 40_000] for key in slices)
    assert fetched_bytes(bucket) < 2 * 2_000_000


def test_no_update_is_lost_among_stores_that_replace_one_object(bucket):
    def add(_):
        while not bucket.objects.put_if("identity-0", old := bucket.objects.get("identity-0"), old + b"."):
            pass

    bucket.objects.put("identity-0", b"")
    with ThreadPoolExecutor(6) as pool:
        list(pool.map(add, range(24)))
    assert bucket.objects.get("identity-0") == b"." * 24


def test_a_server_that_ignores_conditions_is_refused(bucket):
    bucket.archive().try_out(".probe-0")
    bucket.fault = lambda request: (200, {"ETag": '"1"'}, b"") if request.headers["If-Match"] else None
    with pytest.raises(OSError, match="If-Match"):
        bucket.archive().try_out(".probe-0")


def test_a_certificate_is_trusted_only_with_its_authority(bucket, tmp_path):
    bucket.use_tls(root := tmp_path / "root.pem")
    for ask in (bucket.archive().names, lambda: bucket.archive().get_range("identity-0", 1, 0)):
        with pytest.raises(OSError, match="CERTIFICATE_VERIFY_FAILED"):
            ask()
    bucket.access = replace(bucket.access, authority=str(root))
    assert bands(bucket.archive(), archived(bucket), range(2))


def test_another_ledger_gets_a_copy_of_the_archive_but_not_the_original(bucket):
    Identity(bucket.objects, "identity-0").create(Places({"here"}))
    with pytest.raises(Problem, match="copy of here"):
        Identity(bucket.at(bucket.location + "/"), "identity-0").claim(Places({"there"}))
    (copy := bucket.at(bucket.location + "-trial")).put("identity-0", original := bucket.objects.get("identity-0"))
    Identity(copy, "identity-0").claim(Places({"there"}))
    assert bucket.objects.get("identity-0") == original != copy.get("identity-0")


def test_neither_the_environment_nor_a_redirect_leads_anywhere_else(bucket, monkeypatch, tmp_path):
    with socket.create_server(("127.0.0.1", 0)) as decoy:
        url = f"http://127.0.0.1:{decoy.getsockname()[1]}"
        for name in ("EC2_METADATA_SERVICE_ENDPOINT", "CONTAINER_CREDENTIALS_FULL_URI", "ENDPOINT_URL"):
            monkeypatch.setenv(f"AWS_{name}", url)
        monkeypatch.setattr("botocore.utils.IMDSFetcher._select_base_url", lambda *_: url)  # Whatever it reads.
        (file := tmp_path / "config").write_text("[default]\ndefaults_mode = auto\nuse_fips_endpoint = true")
        others = {"http_proxy": url, "no_proxy": "", "NO_PROXY": "", "AWS_CONFIG_FILE": str(file)}
        for name, value in (others | {"AWS_DEFAULTS_MODE": "auto", "AWS_PROFILE": "none"}).items():
            monkeypatch.setenv(name, value)
        archived(bucket)
        bucket.fault = lambda _: (307, {"Location": url, "x-amz-bucket-region": "eu-west-1"}, b"")
        with pytest.raises(OSError, match="307"):
            bucket.archive().names()
        with pytest.raises(OSError, match="307"):
            bucket.archive().get_range("identity-0", 1, 0)
        decoy.setblocking(False)
        with pytest.raises(BlockingIOError):
            decoy.accept()


@pytest.mark.parametrize("location", ["s3://", "s3://UPPER", "s3://abc//x", "s3://abc/../x", "s3:/abc", "https://a/b"])
def test_a_location_that_is_no_bucket_is_refused(location):
    with pytest.raises(ValueError, match="s3://BUCKET"):
        config(archive_dir=location, s3_access="file")


@pytest.mark.parametrize("fields", [{"archive_dir": "s3://abc"}, {"archive_dir": "/abc", "s3_access": "file"}])
def test_a_bucket_and_its_access_go_together(fields):
    with pytest.raises(ValueError, match="needs s3_access"):
        config(**fields)


@pytest.mark.parametrize(
    ("lines", "named"),
    [
        ('access_key = "a"', "endpoint"),
        ('access_key = ""\nendpoint = "http://127.0.0.1:1"', "access_key"),
        ('access_key = "a"\nendpoint = "http://127.0.0.1:1/bucket"', "no bucket"),
        ("[", "line 2"),
    ],
)
def test_a_bad_access_file_is_refused_without_showing_its_key(tmp_path, lines, named):
    (file := tmp_path / "s3.toml").write_text(f'secret_key = "hush"\n{lines}\n')
    with pytest.raises(OSError, match=named) as raised:
        load_access(str(file))
    assert "hush" not in str(raised.value)


@pytest.mark.parametrize("fault", [error(503, "SlowDown"), error(429, "TooManyRequests")], ids=["503", "429"])
@pytest.mark.parametrize("times", [2, 100])
def test_a_busy_server_gets_nothing_written_again(bucket, fault, times):
    blobs, before, answers = archived(bucket), bucket.keys(), iter([fault] * times)
    bucket.fault = lambda request: next(answers, None) if "archive/0a/bundle-" in request.path else None
    assert not check(bucket, blobs).mended and bucket.keys() == before
    assert bands(bucket.archive(), blobs, range(2))


def test_a_moments_outage_gets_nothing_written_again(bucket):
    blobs, before, failed = archived(bucket), bucket.keys(), []

    def fault(request):
        if len(failed) < 3 and (failed or "bundle-" in request.path):
            failed.append(request.path)
            return "hang up"
        return None

    bucket.fault = fault
    assert not check(bucket, blobs).mended and bucket.keys() == before and len(failed) == 3


def like_ceph(request):
    return error(412, "PreconditionFailed") if request.headers["If-Match"] else None


def with_late_listings(request):
    nothing = b"<ListBucketResult><IsTruncated>false</IsTruncated></ListBucketResult>"
    return (200, {}, nothing) if "list-type" in request.path else None


@pytest.mark.parametrize(("fault", "named"), [(like_ceph, "own ETag"), (with_late_listings, "does not list")])
def test_a_server_that_would_stop_the_archive_is_refused(bucket, fault, named):
    bucket.fault = fault
    with pytest.raises(OSError, match=named):
        bucket.archive().try_out(".probe-0")


@pytest.mark.timeout(60)
def test_a_swap_that_is_always_refused_is_given_up(bucket):
    Identity(bucket.objects, "identity-0").create(Places({"here"}))
    bucket.fault = like_ceph
    assert Identity(bucket.archive(), "identity-0").note(Places({"here", "there"}))


@pytest.mark.parametrize(("code", "may_erase"), [("QuotaExceeded", True), ("AccessDenied", False)])
def test_a_full_bucket_can_be_emptied(bucket, code, may_erase):
    Identity(bucket.objects, "identity-0").create(Places({"here"}))
    bucket.fault = lambda request: error(403, code) if request.command == "PUT" else None
    (identity := Identity(bucket.archive(), "identity-0")).claim(places := Places({"here", "there"}))
    assert (identity.why_not_to_erase(places, False) is None) == may_erase


def test_ranges_are_as_strict_with_a_certificate_as_other_requests(bucket, tmp_path, monkeypatch):
    def stricter(*_, **__):
        raise ssl.SSLError("urllib3's own rules depend on the version of Python")

    monkeypatch.setattr("urllib3.connection.create_urllib3_context", stricter)
    bucket.use_tls(root := tmp_path / "root.pem")
    bucket.access = replace(bucket.access, authority=str(root))
    assert bands(bucket.archive(), archived(bucket), range(2))
    bucket.access = replace(bucket.access, endpoint=bucket.access.endpoint.replace("127.0.0.1", "localhost"))
    with pytest.raises(OSError, match="match"):
        bucket.archive().get_range("identity-0", 1, 0)
