"""Giving their places to the images that a killed bridge had spooled, but not yet written into its state. Pure.

The state is written after each start and end of a series, so only images can be missing from it.
"""

from collections.abc import Iterable

import msgspec

from slicefarm.bridges.assembly import Frame
from slicefarm.bridges.dectris.memory import Memory, SeriesOptions
from slicefarm.bridges.dectris.messages import Image
from slicefarm.bridges.dectris.series import Sorter
from slicefarm.bridges.state import State


def replay(state: State, images: Iterable[tuple[bytes, Frame]]) -> None:
    """Those of another series than the open one get no place."""
    memory = msgspec.msgpack.decode(state.protocol, type=Memory)
    sorter = Sorter(state.assembly, SeriesOptions(), memory)  # The series has kept its own options.
    for message, frame in images:
        image = msgspec.msgpack.decode(message, type=Image)
        if memory.series and memory.series.given and memory.series.key == image.series:
            sorter.image(image, frame, "")
    state.remember(msgspec.msgpack.encode(memory), sorter.held())
