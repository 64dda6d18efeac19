"""Different files under one name, on real nodes."""

import asyncio
import contextlib
import functools
import itertools
import math
import os
import time
import uuid

import pytest
import tifffile
from msgspec.structs import replace

from slicefarm import AsyncClient, Problem
from slicefarm.client.reuse import Reuse
from slicefarm.detector import submission
from slicefarm.detector.following import Follower
from slicefarm.detector.joining import acquisition_at, acquisition_in, acquisition_of, take_over
from slicefarm.detector.schedule import Share, frames_of, schedule
from slicefarm.detector.simulation import open_and_stream
from slicefarm.detector.submission import send_file
from slicefarm.model.flips import FLIPPED_BACK
from slicefarm.model.scan import MAX_DEADLINE_S
from slicefarm.sources.dxchange import write_dxchange
from slicefarm.sources.files import Choices, comparison, open_scan
from slicefarm.sources.files.assembly import ZEROS_LAST
from slicefarm.sources.files.growing import GrowingScan
from slicefarm.sources.source import read_frame
from slicefarm.sources.synthetic import SyntheticScan, synthetic_settings
from tests.system.commands import refusal, succeeds
from tests.system.farm import scan_path
from tests.waiting import eventually

SETTINGS = synthetic_settings(rows=2, columns=16, angles=150, flats=3, darks=2, fps=1e5, deadline_s=MAX_DEADLINE_S)
FRAMES = frames_of(SETTINGS)
REFERENCES, PROJECTIONS = FRAMES[:5], FRAMES[5:]
MIDDLE = PROJECTIONS[71:73]


class File(SyntheticScan):
    """The same scan, but for the frames in `own`."""

    def __init__(self, own=()):
        super().__init__(SETTINGS)
        self._own = set(own)

    def read_band(self, kind, frames, rows):
        return super().read_band(kind, frames, rows) + ((kind, frames[0]) in self._own)

    def pixels(self, frames=FRAMES):
        return {frame: read_frame(self, *frame).tobytes() for frame in frames}


@pytest.fixture
async def client(cluster_file):
    async with AsyncClient.from_file(cluster_file) as client:
        yield client


@pytest.fixture
def scan():
    return f"names/{uuid.uuid4().hex}"


FIRST = acquisition_of(read_frame(File(), *PROJECTIONS[0]))
REFUSED = "Other pixels|holds the acquisition"


async def interrupted(client, scan, frames, settings=SETTINGS, acquisition=FIRST):
    await client.open(scan, settings, acquisition)
    await asyncio.gather(*(client.put_frame(scan, *frame, read_frame(File(), *frame)) for frame in frames))


async def held(client, scan):
    found = {}
    for frame in FRAMES:
        with contextlib.suppress(Problem):
            found[frame] = (await client.frame(scan, *frame, SETTINGS)).tobytes()
    return found


async def race(cluster_file, scan, files):
    """Gives the files that got through."""

    async def send(file):
        async with AsyncClient.from_file(cluster_file) as own:
            await send_file(own, scan, file)

    outcomes = await asyncio.gather(*map(send, files), return_exceptions=True)
    assert {outcome.code for outcome in outcomes if outcome} == {"conflict"}
    return [file for file, outcome in zip(files, outcomes, strict=True) if not outcome]


@pytest.mark.parametrize(
    ("saved", "differing"),
    [
        (REFERENCES + PROJECTIONS[20:30], PROJECTIONS),
        (FRAMES[:100:2], [FRAMES[3], FRAMES[98]]),
        ([FRAMES[0], FRAMES[-2]], PROJECTIONS),
        (FRAMES[-1:], FRAMES),
    ],
)
async def test_another_file_adds_nothing_and_the_first_carries_on(client, scan, saved, differing):
    await interrupted(client, scan, saved)
    with pytest.raises(Problem, match=REFUSED):
        await send_file(client, scan, File(differing))
    assert await held(client, scan) == File().pixels(saved)
    await send_file(client, scan, File())
    assert await held(client, scan) == File().pixels()


async def test_a_refused_file_adds_no_borrowed_flats(client, scan):
    await send_file(client, lender := f"{scan}-lender", File())
    reuse = Reuse(flats_from=lender)
    await interrupted(client, scan, PROJECTIONS[:1], await reuse.settings(client, SETTINGS))
    with pytest.raises(Problem, match=REFUSED):
        await send_file(client, scan, File(PROJECTIONS), reuse=reuse)
    assert list(await held(client, scan)) == PROJECTIONS[:1]


async def test_a_scan_outlives_its_lender_once_it_has_the_lent_frames(client, scan, cluster_file, tmp_path):
    await send_file(client, lender := f"{scan}-lender", File())
    write_dxchange(File(), file := tmp_path / "scan.h5")
    flags = [part for name in ("center", "flats", "darks") for part in (f"--{name}-from", lender)]
    with open_scan(file, Choices(reused=frozenset({"flats", "darks"}))) as source:
        reuse = Reuse(center_from=lender, flats_from=lender, darks_from=lender)
        settings = await submission.declared_settings(client, scan, source, reuse)
    await interrupted(client, scan, FRAMES[:20], settings)
    await interrupted(client, early := f"{scan}-early", FRAMES[:3], settings)
    await client.delete(lender)
    submit = "submit", file, "--cluster", cluster_file, "--scan"
    assert "other settings" in refusal(*submit, scan, *flags[:4])
    assert "deleted before" in refusal(*submit, early, *flags)
    assert f"{lender}' was deleted" in refusal(*submit, f"{scan}-new", *flags)
    succeeds(*submit, scan, *flags)
    assert await held(client, scan) == File().pixels()
    await client.delete(early)


async def test_a_lender_that_lacks_a_flat_is_refused_before_the_name_is_taken(client, scan, cluster_file, tmp_path):
    await interrupted(client, lender := f"{scan}-lender", REFERENCES[:-1], replace(SETTINGS, skip_flats=(2,)))
    await client.cancel(lender)
    write_dxchange(File(), file := tmp_path / "scan.h5")
    assert "lacks some of" in refusal("submit", file, "--cluster", cluster_file, "--scan", scan, "--flats-from", lender)
    with pytest.raises(Problem) as caught:
        await client.status(scan)
    assert caught.value.code == "unknown_scan"


OAK = Choices(projections="oak_*", flats="flats_*", darks="darks_*", angle_range=(0, 178.8), center=7.5)
OAK_FLAGS = "--projections", "oak_*", "--flats", "flats_*", "--darks", "darks_*", "--angle-range", 0, 178.8


async def test_a_scan_from_a_folder_of_several_resumes(client, scan, cluster_file, tmp_path):
    for (kind, index), name in itertools.product(FRAMES, ("oak", "elm")):
        stem = name if kind == "projections" else kind
        tifffile.imwrite(tmp_path / f"{stem}_{index}.tif", read_frame(File(), kind, index))
    with open_scan(tmp_path, OAK) as source:
        settings = await submission.declared_settings(client, scan, source, Reuse())
    await interrupted(client, scan, FRAMES[:20], settings)
    submit = "submit", tmp_path, "--cluster", cluster_file, *OAK_FLAGS
    assert "other settings" in refusal(*submit, "--scan", scan, "--center", 8)
    succeeds(*submit, "--scan", scan, "--center", 7.5, "--dry-run")
    for name in scan, f"{scan}-new", f"{scan}-new":
        succeeds(*submit, "--scan", name, "--center", 7.5)
        assert await held(client, name) == File().pixels()
    assert (await client.recipe(f"{scan}-new")).settings.notes == source.settings.notes


@pytest.mark.parametrize("neighbour", [None, "ash"])
async def test_a_scan_resumes_once_its_neighbours_have_changed(client, scan, cluster_file, tmp_path, neighbour):
    for (kind, index), name in itertools.product(FRAMES, ("oak", "elm")):
        stem = name if kind == "projections" else kind
        tifffile.imwrite(tmp_path / f"{stem}_{index}.tif", read_frame(File(), kind, index))
    with open_scan(tmp_path, OAK) as source:
        await interrupted(client, scan, FRAMES[:20], await submission.declared_settings(client, scan, source, Reuse()))
    for file in list(tmp_path.glob("elm_*")):
        if neighbour:
            file.rename(tmp_path / file.name.replace("elm", neighbour))
        else:
            file.unlink()
    succeeds("submit", tmp_path, "--cluster", cluster_file, "--scan", scan, *OAK_FLAGS, "--center", 7.5)
    assert await held(client, scan) == File().pixels()


async def test_a_scan_resumes_once_a_stray_image_has_joined_its_folder(client, scan, cluster_file, tmp_path):
    for kind, index in FRAMES:
        tifffile.imwrite(tmp_path / f"{kind}_{index}.tif", read_frame(File(), kind, index))
    with open_scan(tmp_path, Choices(angle_range=(0, 178.8), center=7.5)) as source:
        await interrupted(client, scan, FRAMES[:20], await submission.declared_settings(client, scan, source, Reuse()))
    tifffile.imwrite(tmp_path / "snapshot.tif", read_frame(File(), "projections", 0))
    succeeds("submit", tmp_path, "--cluster", cluster_file, "--scan", scan, "--angle-range", 0, 178.8, "--center", 7.5)
    assert await held(client, scan) == File().pixels()


async def test_a_scan_that_was_begun_without_the_note_on_closing_darks_resumes(client, scan):
    await interrupted(client, scan, FRAMES[:20])
    file = File()
    file.settings = replace(SETTINGS, notes=(*SETTINGS.notes, ZEROS_LAST))
    await send_file(client, scan, file)
    assert await held(client, scan) == File().pixels()


async def test_a_scan_with_only_shared_frames_stays_its_own_files(client, scan):
    await interrupted(client, scan, REFERENCES)
    with pytest.raises(Problem, match="holds the acquisition"):
        await send_file(client, scan, File(PROJECTIONS))
    await send_file(client, scan, File())
    assert await held(client, scan) == File().pixels()


async def test_a_file_carries_on_what_another_program_began_with_its_projections(client, scan):
    await interrupted(client, scan, saved := FRAMES[:9], acquisition="its own name")
    with pytest.raises(Problem, match="holds the acquisition"):
        await send_file(client, scan, File(saved[-1:]))
    assert await held(client, scan) == File().pixels(saved)
    await send_file(client, scan, File())
    assert await held(client, scan) == File().pixels()


class FileWithABlank(File):
    """Its detector lost the first projection, and left zeros."""

    def read_band(self, kind, frames, rows):
        return super().read_band(kind, frames, rows) * ((kind, frames[0]) != PROJECTIONS[0])


@pytest.mark.parametrize("begun_by", ["submit", "another program"])
async def test_a_blank_first_projection_does_not_make_two_files_one_acquisition(client, scan, begun_by):
    first = FileWithABlank()
    await (begin(client, scan, first, []) if begun_by == "submit" else client.open(scan, SETTINGS, "its own name"))
    for frame in (saved := [*REFERENCES, PROJECTIONS[0]]):
        await client.put_frame(scan, *frame, read_frame(first, *frame))
    with pytest.raises(Problem, match="holds the acquisition"):
        await send_file(client, scan, FileWithABlank(PROJECTIONS))
    assert await held(client, scan) == first.pixels(saved)
    if begun_by == "submit":
        await send_file(client, scan, first)
        assert await held(client, scan) == first.pixels()


async def begin(client, scan, file, frames):
    """As `submit` does. The client can then go on for it."""
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(submission, "send_rounds", lambda *_: asyncio.sleep(0))
        await send_file(client, scan, file)
    for frame in frames:
        await client.put_frame(scan, *frame, read_frame(file, *frame))


@pytest.mark.parametrize("differing", [PROJECTIONS[40:], REFERENCES[4:], REFERENCES[1:2], MIDDLE, REFERENCES[3:4]])
async def test_a_file_that_only_begins_like_one_that_is_being_sent_adds_nothing(client, scan, differing):
    await begin(client, scan, File(), saved := PROJECTIONS[:9])
    with pytest.raises(Problem, match="holds the acquisition"):
        await send_file(client, scan, File(differing))
    assert await held(client, scan) == File().pixels(saved)
    await send_file(client, scan, File())
    assert await held(client, scan) == File().pixels()


async def test_a_follower_cannot_take_the_name_of_a_finished_file(client, scan):
    await begin(client, scan, File(), saved := PROJECTIONS[:9])
    await client.open(scan, SETTINGS, FIRST)
    assert await submission.saved_frames(client, scan, SETTINGS) == saved  # Until then, the status may name nobody.
    await take_over(client, scan, SETTINGS, FIRST, saved)
    with pytest.raises(Problem, match="holds the acquisition"):
        await client.put_frame(scan, *MIDDLE[0], read_frame(File(MIDDLE), *MIDDLE[0]))


@pytest.mark.parametrize("moment", ["saved_frames", "take_over"])
async def test_a_file_that_only_begins_like_one_that_is_being_followed_is_kept_apart(
    client, cluster_file, scan, monkeypatch, moment
):
    async def then_the_follower(*arguments):
        result = await step(*arguments)
        with contextlib.suppress(Problem):
            await follower.put_frame(scan, *MIDDLE[0], read_frame(File(), *MIDDLE[0]))
        return result

    step, other = getattr(submission, moment), File(MIDDLE)
    monkeypatch.setattr(submission, moment, then_the_follower)
    async with AsyncClient.from_file(cluster_file) as follower:
        await interrupted(follower, scan, FRAMES[:20])
        with contextlib.suppress(Problem):
            await send_file(client, scan, other)
    expected = File().pixels([*FRAMES[:20], MIDDLE[0]]) if moment == "saved_frames" else other.pixels()
    assert await held(client, scan) == expected
    await client.delete(scan)


async def test_a_file_resumes_a_scan_that_was_handed_over_to_it(client, scan):
    await interrupted(client, scan, saved := FRAMES[:20])
    assert await submission.saved_frames(client, scan, SETTINGS) == saved  # Until then, the status may name nobody.
    await take_over(client, scan, SETTINGS, acquisition_in(functools.partial(read_frame, File()), SETTINGS, 1), saved)
    with pytest.raises(Problem, match="holds the acquisition"):
        await send_file(client, scan, File(MIDDLE))
    await send_file(client, scan, File())
    assert await held(client, scan) == File().pixels()


@pytest.fixture
def large_files(tmp_path, monkeypatch):
    """Opens one by name. Each counts as large, and as long at rest."""
    monkeypatch.setattr(submission, "_READ_TWICE_BYTES", 0)
    monkeypatch.setattr(comparison, "_TICK_S", -math.inf)
    for name, differing in ("same", []), ("copy", []), ("other", MIDDLE):
        write_dxchange(File(differing), tmp_path / f"{name}.h5")
    return lambda name: comparison.Guard(tmp_path / f"{name}.h5", Choices())


async def send_guarded(client, scan, guard, on_acknowledged=lambda: None):
    with guard:
        await send_file(client, scan, guard.source, on_acknowledged, guard=guard)


async def test_a_large_file_is_read_once_and_again_once_when_it_resumes(client, scan, large_files, monkeypatch):
    def interrupt():
        raise InterruptedError

    monkeypatch.setattr(submission, "acquisition_in", None)
    with pytest.raises(InterruptedError):
        await send_guarded(client, scan, large_files("same"), interrupt)
    await send_guarded(client, scan, large_files("same"))
    assert await held(client, scan) == File().pixels()


@pytest.mark.parametrize("rival", ["copy", "other"])
async def test_a_large_file_that_is_overtaken_adds_no_more(client, cluster_file, scan, large_files, monkeypatch, rival):
    async def then_the_rival(sender, *arguments):
        await stream(sender, *arguments)
        if sender is client and not overtaken:
            overtaken.append(True)
            async with AsyncClient.from_file(cluster_file) as second:
                with large_files(rival) as guard, contextlib.suppress(InterruptedError):
                    await send_file(second, scan, guard.source, guard=guard)
        elif sender is not client and len(arguments[2]) == 1 and arguments[2][0].kind == "flats":
            raise InterruptedError

    stream, overtaken = submission.stream, []
    monkeypatch.setattr(submission, "stream", then_the_rival)
    with pytest.raises(Problem, match="holds the acquisition") if rival == "other" else contextlib.nullcontext():
        await send_guarded(client, scan, large_files("same"))
    monkeypatch.setattr(submission, "stream", stream)
    await send_guarded(client, scan, large_files(rival))
    assert await held(client, scan) == File(MIDDLE * (rival == "other")).pixels()


def test_a_large_file_that_is_written_to_gets_another_name(large_files, tmp_path):
    with large_files("same") as first, large_files("same") as again:
        os.utime(tmp_path / "same.h5", ns=(0, 0))
        with large_files("same") as later:
            assert first.identity == again.identity != later.identity


def test_only_followers_of_the_same_files_share_a_name(tmp_path):
    for folder in "a", "b":
        (tmp_path / folder).mkdir()
        (tmp_path / folder / "scan.h5").touch()
    (tmp_path / "link").symlink_to(tmp_path / "a")
    pixels = read_frame(File(), *PROJECTIONS[0])
    own, linked, other = (acquisition_at(tmp_path / it / "scan.h5", Choices(), pixels) for it in ("a", "link", "b"))
    assert own == linked != other


@pytest.mark.parametrize("begun_by", ["submit", "a follower of a copy"])
async def test_a_follower_finishes_what_another_sender_began(client, scan, tmp_path, begun_by):
    for name, differing in ("same", []), ("other", MIDDLE):
        write_dxchange(File(differing), tmp_path / f"{name}.h5")
    with open_scan(tmp_path / "same.h5", Choices()) as source:
        saved = PROJECTIONS[:9] if begun_by == "submit" else [*PROJECTIONS[:9], MIDDLE[0]]
        if begun_by == "submit":
            await begin(client, scan, source, saved)
        else:
            settings = await submission.declared_settings(client, scan, source, Reuse())
            await interrupted(client, scan, saved, settings, f"{FIRST}@elsewhere")

    async def follow(name):
        follower = Follower(client, scan, growing := GrowingScan(tmp_path / name, Choices(), {}), Reuse(), quiet_s=60)
        with growing._look() as look:  # As if it still had a writer.
            planned = growing._plan(look, SETTINGS.angles)
        follower._plan = lambda: asyncio.sleep(0, planned)
        await follower.run()

    with pytest.raises(Problem, match="holds the acquisition"):
        await follow("other.h5")
    assert list(await held(client, scan)) == saved
    await follow("same.h5")
    assert (await client.wait(scan)).state == "complete"


@pytest.mark.parametrize("differing", [MIDDLE, PROJECTIONS[-1:]])
async def test_a_stalled_scan_stays_its_own_files(start_farm, scan, differing):
    farm = await asyncio.to_thread(start_farm, workers=1, stall_after_s=2)
    async with AsyncClient.from_file(farm.file) as client:
        await begin(client, scan, File(), PROJECTIONS[:9])
        stalled = {"state": "stalled", "saved_frames": 9}.items()
        await asyncio.to_thread(eventually, lambda: farm.get(scan_path(scan)).json().items() >= stalled)
        with pytest.raises(Problem, match="holds the acquisition"):
            await send_file(client, scan, File(differing))
        await send_file(client, scan, File())
        assert await held(client, scan) == File().pixels()


@pytest.mark.parametrize("differing", [PROJECTIONS, PROJECTIONS[40:], REFERENCES[3:], MIDDLE])
async def test_of_two_files_that_start_together_one_gets_the_whole_scan(client, cluster_file, scan, differing):
    [winner] = await race(cluster_file, scan, [File(), File(differing)])
    assert await held(client, scan) == winner.pixels()


@pytest.mark.parametrize("differing", [PROJECTIONS, REFERENCES[2:]])
async def test_of_two_files_that_resume_together_one_gets_the_whole_scan(client, cluster_file, scan, differing):
    await interrupted(client, scan, FRAMES[:1])
    [winner] = await race(cluster_file, scan, [File(), File(differing)])
    assert await held(client, scan) == winner.pixels()


async def test_a_frame_that_slips_in_after_the_check_is_compared_too(client, cluster_file, scan, monkeypatch):
    saved_frames = submission.saved_frames

    async def then_a_rival(*arguments):
        saved = await saved_frames(*arguments)
        async with AsyncClient.from_file(cluster_file) as rival:
            await interrupted(rival, scan, FRAMES[-2:-1])
        return saved

    monkeypatch.setattr(submission, "saved_frames", then_a_rival)
    await interrupted(client, scan, REFERENCES)
    with pytest.raises(Problem, match="holds the acquisition"):
        await send_file(client, scan, File(PROJECTIONS[1:]))
    assert await held(client, scan) == File().pixels([*REFERENCES, FRAMES[-2]])


async def test_a_stalled_scan_is_checked_too(start_farm, scan):
    farm = await asyncio.to_thread(start_farm, workers=1, stall_after_s=2)
    async with AsyncClient.from_file(farm.file) as client:
        await interrupted(client, scan, saved := FRAMES[30:40])
        stalled = {"state": "stalled", "saved_frames": len(saved)}.items()
        await asyncio.to_thread(eventually, lambda: farm.get(scan_path(scan)).json().items() >= stalled)
        with pytest.raises(Problem, match=REFUSED):
            await send_file(client, scan, File(FRAMES[:31]))
        assert (await client.status(scan)).state == "stalled"
        assert await held(client, scan) == File().pixels(saved)


async def test_a_simulation_of_another_seed_adds_nothing(client, cluster_file, scan):
    await interrupted(client, scan, saved := FRAMES[100:101], replace(SETTINGS, deadline_s=60))
    flags = "--rows 2 --columns 16 --angles 150 --flats 3 --darks 2 --fps 1e5 --senders 2"
    command = "simulate", "--cluster", cluster_file, "--scan", scan, *flags.split()
    assert "holds the acquisition" in await asyncio.to_thread(refusal, *command, "--seed", 1)
    assert await held(client, scan) == File().pixels(saved)
    await asyncio.to_thread(succeeds, *command)
    assert await held(client, scan) == File().pixels()


@pytest.mark.parametrize("darks", [0, 2])
async def test_of_two_seeds_that_start_at_once_one_adds_nothing(client, cluster_file, scan, darks):
    async def send(seed):
        read = functools.partial(read_frame, SyntheticScan(settings, seed))
        share = schedule(settings, Share(seed, 2), flats_last=bool(seed))
        async with AsyncClient.from_file(cluster_file) as own:
            await open_and_stream(own, scan, settings, share, read, start_at, acquisition_of(read(*PROJECTIONS[0])))

    settings = replace(SETTINGS, darks=darks, flats=4)
    start_at = time.time() + 1
    outcomes = await asyncio.gather(send(0), send(1), return_exceptions=True)
    assert outcomes.count(None) == 1 and "holds the acquisition" in str(outcomes[0] or outcomes[1])
    winner = SyntheticScan(settings, outcomes.index(None))
    saved = await held(client, scan)
    assert saved == {frame: read_frame(winner, *frame).tobytes() for frame in saved} != {}


@pytest.mark.parametrize("lent", ["flats_from", "darks_from", "center_from"])
@pytest.mark.parametrize("way", [1, -1])
async def test_a_scan_that_was_flipped_back_and_one_that_was_not_lend_each_other_nothing(client, scan, lent, way):
    flipped = replace(SETTINGS, notes=(f"The detector is flipped left to right, {FLIPPED_BACK}.",))
    theirs, own = (flipped, SETTINGS)[::way]
    await client.open(scan, replace(theirs, center=7.5))
    with pytest.raises(Problem, match="may be mirrored"):
        await Reuse(**{lent: scan}).settings(client, own)
    assert (await Reuse(**{lent: scan}).settings(client, theirs)).notes != theirs.notes
    await client.cancel(scan)


async def test_a_stalled_series_holds_only_the_frames_that_came(start_farm, scan):
    farm = await asyncio.to_thread(start_farm, workers=1, stall_after_s=2)
    series = replace(SETTINGS, angles_deg=(), angle_start_deg=0, angle_step_deg=3.6, max_projections=150, window=50)
    async with AsyncClient.from_file(farm.file) as client:
        await interrupted(client, scan, saved := FRAMES[1:9], series)
        stalled = {"state": "stalled", "saved_frames": len(saved)}.items()
        await asyncio.to_thread(eventually, lambda: farm.get(scan_path(scan)).json().items() >= stalled)
        assert await submission.saved_frames(client, scan, series) == saved
