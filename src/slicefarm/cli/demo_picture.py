"""The demo's picture: one slice coming into focus, other slices, and the sample from the side."""

import numpy as np
from numpy.typing import NDArray
from PIL import Image, ImageDraw

from slicefarm.client import Preview
from slicefarm.sources.source import Pixels, Source, read_frame

_GAP, _CAPTION = 12, 26
_BACKGROUND, _INK = (14, 14, 20), (225, 225, 230)
_COLOURS = np.array([(14, 14, 20), (52, 40, 110), (176, 62, 112), (248, 150, 70), (255, 245, 205)])

_Panel = tuple[str, Image.Image]


def draw(source: Source, previews: list[Preview], volume: NDArray[np.float32]) -> Image.Image:
    """`previews` are of the middle row, and there is at least one."""
    (rows, columns, _), angles = volume.shape, source.settings.angles
    brightest = float(np.quantile(volume, 0.999))

    def coloured(attenuation: NDArray[np.float32]) -> Image.Image:
        levels, stops = attenuation / brightest, np.linspace(0, 1, len(_COLOURS))
        return Image.fromarray(np.dstack([np.interp(levels, stops, channel) for channel in _COLOURS.T]).astype("u1"))

    def preview_near(share: float) -> _Panel:
        preview = min(previews, key=lambda preview: abs(preview.projections - share * angles))
        return f"Row {rows // 2}, previewed at {preview.projections} of {angles} angles", coloured(preview.image)

    def final(row: int) -> _Panel:
        return f"Row {row}, final", coloured(volume[row])

    return _grid(
        [
            [preview_near(0.3), preview_near(0.7), final(rows // 2)],
            [final(rows // 8), final(rows // 3), final(rows * 7 // 8)],
            [
                ("The first projection", _grey(read_frame(source, "projections", 0))),
                ("The volume, cut along x", coloured(volume[:, columns // 2])),
                ("The volume, cut along y", coloured(volume[:, :, columns // 2])),
            ],
        ]
    )


def _grey(frame: Pixels) -> Image.Image:
    return Image.fromarray((frame / frame.max() * 255).astype("u1"))


def _grid(lines: list[list[_Panel]]) -> Image.Image:
    step = lines[0][0][1].width + _GAP
    heights = [_CAPTION + line[0][1].height + _GAP for line in lines]
    picture = Image.new("RGB", (_GAP + step * len(lines[0]), _GAP + sum(heights)), _BACKGROUND)
    pen = ImageDraw.Draw(picture)
    for number, line in enumerate(lines):
        top = _GAP + sum(heights[:number])
        for place, (caption, panel) in enumerate(line):
            pen.text((_GAP + place * step, top), caption, _INK, font_size=16)
            picture.paste(panel, (_GAP + place * step, top + _CAPTION))
    return picture
