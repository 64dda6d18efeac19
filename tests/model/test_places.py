import numpy as np
import pytest

from slicefarm.model.errors import Problem
from slicefarm.model.places import even_angles

PLAN = np.arange(360) * 0.5
GOLDEN = np.arange(360) * 111.246 % 180


@pytest.mark.parametrize("lost", [[], [1], range(30, 42), [*range(5, 300), 358]])
@pytest.mark.parametrize("scale", [1.003, -2, np.pi / 180])
def test_lost_frames_keep_their_steps(lost, scale):
    read = np.delete(PLAN + np.random.default_rng(1).uniform(-0.03, 0.03, 360), lost) * scale
    np.testing.assert_allclose(even_angles(read.tolist(), len(lost), 0, 179.5), np.delete(PLAN, lost))


def test_angles_that_make_no_sense_are_just_replaced():
    np.testing.assert_allclose(even_angles(GOLDEN.tolist(), 0, 0, 179.5), PLAN)


@pytest.mark.parametrize("lost", [[359], range(12), [7, 359]])
def test_a_range_runs_from_the_first_projection_that_is_there_to_the_last_as_for_a_file(lost):
    kept = np.delete(PLAN, lost)
    np.testing.assert_allclose(even_angles((kept * 1.1).tolist(), len(lost), kept[0], kept[-1]), kept)


@pytest.mark.parametrize(
    ("angles", "lost"), [(np.delete(PLAN, [7, 9]), 1), (np.delete(PLAN, 7), 0), (GOLDEN, 3), ([0], 1)]
)
def test_a_range_is_refused_where_the_places_are_not_known(angles, lost):
    with pytest.raises(Problem, match="--angles"):
        even_angles(list(angles), lost, 0, 179.5)
