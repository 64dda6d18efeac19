"""A callback that streams a Bluesky run's frames as a scan. See docs/bluesky.md."""

from slicefarm.bluesky.streamer import Streamer

__all__ = ["Streamer"]
