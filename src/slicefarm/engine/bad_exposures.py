"""Which darks and flats are bad. Each row of a frame is compared with the same row of the others.

Frames are (frame, row, column), and verdicts (frame, row). A few hundred columns are enough to go by.
"""

import math

import numpy as np

from slicefarm.engine.medians import median_of_three, middle, scatter
from slicefarm.engine.saturation import declared_ceiling
from slicefarm.engine.verdicts import FILL, GOOD, LIT, NO_BEAM, SAMPLE
from slicefarm.model.blanks import JUDGED_COLUMNS
from slicefarm.model.scan import ScanSettings

MOST_PARTS, PART_COLUMNS, JOINED = 48, 3, 4
LIT_SHARE, LIT_SIGMAS = 0.01, 4
"""A lit dark is above the others by this share of the beam, and by this many times a pixel's noise."""
DIM_SHARE = 0.135
IN_THE_BEAM = 0.3
"""Of the row's upper quartile. Flats are compared only where there is so much beam."""
NARROW_DIP, WIDE_DIP, SPREAD, SIGMAS = 0.03, 0.08, 0.3, 6
"""How far the ratio of two flats must stray from a constant, beyond so many times its noise, to show a sample."""
TEXTURES, PLAIN_TEXTURE, RISES, MOST_STRIPES = 2, 0.08, 8, 0.4
"""The beam's own stripes may move between flats. That explains a dip of so many times their depth beyond a plain
beam's, of so many times what the ratio rises elsewhere, and of this much at most."""
MUCH_DIMMER = 0.55
"""Such a flat may be behind a sample that is wider than the view, and then strays little."""
MOST_NOISE = 0.2
"""A noisier ratio has outliers far beyond what its noise suggests."""


def judge_exposures(settings: ScanSettings, darks: np.ndarray, flats: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
    on_darks, on_flats = (np.full(frames.shape[:2], GOOD, np.uint8) for frames in (darks, flats))
    if settings.keep_bad_frames or settings.columns < JUDGED_COLUMNS:
        return on_darks, on_flats
    count = min(MOST_PARTS, settings.columns // PART_COLUMNS) * PART_COLUMNS
    columns = (2 * np.arange(count) + 1) * settings.columns // (2 * count)
    darks, flats = (frames[..., columns].astype(np.float32) for frames in (darks, flats))
    ceiling, least_noise = declared_ceiling(settings), 0 if settings.dtype == "float32" else 1
    bright = np.full(darks.shape[1], settings.flat_value or 0, np.float32)
    if len(flats):
        levels = _upper_quartile(flats)
        bright = np.where(np.isfinite(levels), levels, 0).max(axis=0)
    dark = np.zeros(darks.shape[1:], np.float32)
    if len(darks):
        on_darks, dark = _judge_darks(darks, bright, ceiling, least_noise)
    if len(flats) > 1:
        on_flats = _judge_flats(flats, dark, ceiling, least_noise)
    return on_darks, on_flats


def _judge_darks(
    darks: np.ndarray, bright: np.ndarray, ceiling: np.float32, least_noise: float
) -> tuple[np.ndarray, np.ndarray]:
    """Also gives a typical good dark. Light only adds, so that is one of the darker ones."""
    levels, constant = _upper_quartile(darks), _is_constant(darks)
    broken = ~(np.abs(middle(darks)[..., 0]) < ceiling)
    # A photon counter's good darks are constant too. So those are fill values only beside as many real ones.
    real = ~constant & ~broken & (levels < 0.9 * bright)
    doubted = broken | (constant & (real.sum(axis=0) >= constant.sum(axis=0)))
    doubted &= ~doubted.all(axis=0)
    order = np.argsort(np.where(doubted, np.inf, levels), axis=0, kind="stable")
    rows = np.arange(darks.shape[1])
    chosen = order[((~doubted).sum(axis=0) - 1) // 4, rows]
    dark, level = darks[chosen, rows], levels[chosen, rows]
    noise = LIT_SIGMAS * np.maximum(scatter(np.diff(dark))[:, 0], least_noise)
    lit = (levels - level > np.maximum(noise, LIT_SHARE * (bright - level))) & (bright - level > noise)
    fill = doubted & ~(np.abs(levels - level) <= noise / LIT_SIGMAS)
    return np.select([fill, lit], [FILL, LIT], GOOD).astype(np.uint8), dark


def _judge_flats(flats: np.ndarray, dark: np.ndarray, ceiling: np.float32, least_noise: float) -> np.ndarray:
    beams, constant = flats - dark, _is_constant(flats)
    levels = _upper_quartile(beams)
    broken = ~np.isfinite(middle(beams)[..., 0])
    # A flat that is clipped all over is constant too, but then the others come near it, or have no beam.
    level = np.where(constant | broken | ~np.isfinite(levels), 0, levels).max(axis=0)
    noise = LIT_SIGMAS * np.maximum(scatter(np.diff(dark))[:, 0], least_noise)
    clipped = constant & (levels >= level) & (np.where(constant | broken, 0, flats.max(axis=2)).max(0) >= flats[..., 0])
    fill = broken | (constant & ~clipped & (level > noise))
    fill &= ~fill.all(axis=0)
    brightest = np.where(fill, 0, levels).max(axis=0)
    dim = (levels < DIM_SHARE * brightest) & (DIM_SHARE * brightest > noise)
    unclipped = np.asarray(((flats < ceiling) | fill[..., None]).all(axis=0))
    shadowed = _shadowed(beams, ~fill & ~dim, unclipped, least_noise)
    return np.select([fill | (dim & constant), dim, shadowed], [FILL, NO_BEAM, SAMPLE], GOOD).astype(np.uint8)


def _shadowed(beams: np.ndarray, good: np.ndarray, unclipped: np.ndarray, least_noise: float) -> np.ndarray:
    """A sample only takes light away, so flats are compared with the brightest. A drifting beam changes them evenly."""
    rows, totals = np.arange(beams.shape[1]), np.cumsum(np.nan_to_num(beams), axis=2, dtype=np.float64)[..., -1]
    best = np.argmax(np.where(good, totals, -np.inf), axis=0)
    usable = unclipped & (beams[best, rows] > IN_THE_BEAM * _upper_quartile(beams[best, rows])[:, None])
    counts, width = usable.sum(axis=1, keepdims=True), beams.shape[2]
    if not usable.all():  # Other columns give their places to copies of their neighbours.
        places = np.take_along_axis(np.argsort(~usable, axis=1, kind="stable"), np.arange(width) * counts // width, 1)
        beams = np.take_along_axis(beams, places[None], axis=2)
    shadowed, brighter = _compare(beams, beams[best, rows], counts[:, 0], least_noise)
    if (brighter := brighter & good).any():  # The beam rose, and the brightest has a narrow sample in it.
        best = np.where(brighter.any(axis=0), brighter.argmax(axis=0), best)
        shadowed, _ = _compare(beams, beams[best, rows], counts[:, 0], least_noise)
    return np.asarray(shadowed & (2 * counts[:, 0] >= width))


def _compare(
    beams: np.ndarray, reference: np.ndarray, distinct: np.ndarray, least_noise: float
) -> tuple[np.ndarray, np.ndarray]:
    """Whether each flat has a shadow that the reference lacks, and whether the reference has a narrow one instead."""
    ratios = beams / reference
    usual, width = middle(ratios), ratios.shape[2]
    # Columns two apart differ even where some are copies.
    noise = np.maximum(scatter(ratios[..., 2:] - ratios[..., :-2]) / math.sqrt(2), least_noise / middle(reference))
    noise, ratios = (noise / usual)[..., 0] * np.sqrt(width / np.maximum(distinct, 1)), ratios / usual
    parts = _parts(ratios)
    dimmer, own = usual[..., 0] < MUCH_DIMMER, _joined(_parts(reference))
    bends = own[:, 4:] - 2 * own[:, 2:-2] + own[:, :-4]
    texture = np.ptp(bends, axis=1) / middle(own)[:, 0] if bends.size else 0
    # Unlike a sample, stripes that move also brighten: beyond the reference, or between two dips.
    dips = np.maximum(np.minimum.accumulate(parts, axis=2), np.minimum.accumulate(parts[..., ::-1], axis=2)[..., ::-1])
    rises = np.maximum(parts - dips, parts * np.minimum(usual, 1) - 1).max(axis=2) - SIGMAS / 2 * noise
    stripes = np.clip(np.minimum(TEXTURES * (texture - PLAIN_TEXTURE), RISES * rises), 0, MOST_STRIPES) * ~dimmer
    wide_dip = np.where(dimmer, NARROW_DIP / 2, WIDE_DIP)
    found = _shadows(parts, wide_dip, SIGMAS * 0.7 * noise, stripes)
    if parts.shape[2] >= 8 * JOINED:  # Wider parts show a wide sample through more noise.
        found |= _shadows(_joined(parts), wide_dip, SIGMAS * 0.7 * noise / math.sqrt(JOINED), stripes)
    shadowed, reverse = found & (noise < MOST_NOISE)
    return shadowed, reverse


def _parts(values: np.ndarray) -> np.ndarray:
    """Without zingers."""
    return median_of_three(*(values[..., start::PART_COLUMNS] for start in range(PART_COLUMNS)))


def _joined(parts: np.ndarray) -> np.ndarray:
    return np.asarray(sum(parts[..., k::JOINED][..., : parts.shape[-1] // JOINED] for k in range(JOINED)) / JOINED)


def _shadows(parts: np.ndarray, wide_dip: np.ndarray, noise: np.ndarray, stripes: np.ndarray) -> np.ndarray:
    parts = parts[..., 1:-1]  # A slit's edge may have moved.
    dip, bump = 1 - parts.min(axis=2), parts.max(axis=2) - 1
    left, right = parts[..., :1], parts[..., -1:]
    sag = (left + (right - left) * (np.arange(parts.shape[2]) / (parts.shape[2] - 1)) - parts).max(axis=2)
    narrow = (dip > NARROW_DIP + noise + stripes) & (dip > 5 * (bump - noise / 2))
    level_ends = np.maximum(left, right)[..., 0] - 1 < bump / 4
    reverse = (bump > NARROW_DIP + noise) & (bump > 5 * (dip - noise / 2)) & level_ends
    return np.array(
        [narrow | (sag > wide_dip + noise + stripes) | (dip + bump > SPREAD + 2 * noise + stripes), reverse]
    )


def _upper_quartile(values: np.ndarray) -> np.ndarray:
    """Along the last axis. It is the beam's level even if slits or a sample hide much of it."""
    return np.asarray(np.sort(values)[..., values.shape[-1] * 3 // 4])


def _is_constant(frames: np.ndarray) -> np.ndarray:
    return np.asarray((frames == frames[..., :1]).all(axis=2))
