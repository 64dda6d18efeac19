"""Two followers of one file must not complete its scan between them."""

from unittest.mock import AsyncMock, Mock

import pytest

from slicefarm.client.reuse import Reuse
from slicefarm.detector.following import Follower
from tests.detector.test_one_name import FRAMES, SETTINGS


@pytest.mark.parametrize("held", [1, 5])
async def test_in_whatever_order_they_find_its_frames(held):
    client = AsyncMock()
    for order in FRAMES, FRAMES[::-1]:
        growing = Mock(is_retaken=False, stamps={}, may_get_theta=held > 1)
        growing.whole_frames.return_value = ((frame, None) for frame in order)
        follower = Follower(client, "g/a", growing, Reuse(), quiet_s=60)
        with follower._reader:
            await follower._send(Mock(settings=SETTINGS), FRAMES, holds_last=True)
    assert {call.args[1:3] for call in client.put_frame.call_args_list} == set(FRAMES[:-1])
