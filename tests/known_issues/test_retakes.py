"""What the files' times and first frames cannot show of a retake."""

import contextlib

import pytest

from slicefarm import AsyncClient, Problem
from slicefarm.detector import submission
from slicefarm.sources.source import read_frame
from tests.detector.test_copied_files import shows_a_retake
from tests.detector.test_one_name import FRAMES, MIDDLE, File, held, interrupted
from tests.known_issues.expecting import open_bug, the_bug


@open_bug
def test_a_retake_by_renaming_that_lost_its_first_projection_and_kept_its_flats_is_noticed(tmp_path):
    is_noticed = shows_a_retake(tmp_path, [1000, *range(1301, 1312)], references_s=990, folder_s=1311)
    with the_bug():
        assert is_noticed


@open_bug
async def test_a_file_that_only_begins_like_one_that_is_being_followed_is_kept_apart(cluster_file):
    async def race(*arguments):
        saved = await saved_frames(*arguments)
        await follower.put_frame(scan, *MIDDLE[0], read_frame(File(), *MIDDLE[0]))
        return saved

    scan, saved_frames, other = "names/followed", submission.saved_frames, File(MIDDLE)
    async with AsyncClient.from_file(cluster_file) as follower, AsyncClient.from_file(cluster_file) as client:
        await interrupted(follower, scan, FRAMES[:20])
        with pytest.MonkeyPatch.context() as patch, contextlib.suppress(Problem):
            patch.setattr(submission, "saved_frames", race)
            await submission.send_file(client, scan, other)
        frames = (await held(client, scan)).items()
        await client.delete(scan)
    with the_bug():
        assert frames <= File().pixels().items() or frames <= other.pixels().items()
