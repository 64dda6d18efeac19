"""A path that falls sick just after all were held up is left later than other sick paths."""

from tests.known_issues.expecting import by_chance, the_bug
from tests.net.test_paths import network  # noqa: F401


@by_chance
async def test_a_sick_path_is_left_within_a_second_after_all_paths_have_been_held_up(network):  # noqa: F811
    network.took_s = dict.fromkeys("abc", 2)
    await network.stream(3)
    network.took_s = {"a": 20}
    longest_s = await network.stream(2)
    with the_bug():
        assert longest_s < 1
