from slicefarm.blobs.protocol import BandRequest, split_bands
from slicefarm.store.keeping.recent import RecentFrames


def cut_band(blob, rows):
    """As a store cuts it from a frame in its memory."""
    (recent := RecentFrames()).keep("5c", {"flats.0.a": blob})
    answer, _ = recent.gather(BandRequest("5c", ["flats.0.a"], (1, 1), rows.start, len(rows)))
    return split_bands(b"".join(answer), 1)[0] or None
