"""What a scan does about the motion that its file records: it undoes it, names it as unused, or is refused.

The record has two parts: a steady rise, which is the helix, and the rest, which are the shifts. A setting that is given
takes the place of its own part, and leaves the other.
"""

import statistics
from typing import Any

import numpy as np
from numpy.typing import NDArray

from slicefarm.model.errors import invalid
from slicefarm.model.helix import NAME as HELICAL
from slicefarm.sources.files.angle_steps import Degrees, Indexes
from slicefarm.sources.files.contents import AS_STORED, Contents, Move

_STILL_PIXELS = 0.99
_SHIFTS = "shifts_px"
_OWN_SHIFTS = "give the picture's moves with --shifts, or `--shifts none` if it had none"


def turning_on(degrees: Degrees, places: Indexes) -> Degrees:
    """A helix's angles, if the encoder started again at each turn. `places` show how far lost frames took the stage."""
    steps, strides = np.diff(degrees), np.maximum(np.abs(np.diff(places)), 1)
    usual = np.median(steps / strides) if steps.size else 0
    if not (steps * np.sign(usual) < -180).any():
        return degrees
    return np.asarray(degrees + 360 * np.r_[0, np.rint((usual * strides - steps) / 360).cumsum()])


class Motion:
    """`given` are the settings that go before the record. Projections are numbered as in the file."""

    def __init__(self, contents: Contents, given: dict[str, Any], rows: int, pixel_um: float | None) -> None:
        self._contents, self._given, self._rows, self._pixel_um = contents, given, rows, pixel_um
        self.notes = list[str]()

    def settings(self, chosen: Indexes, turned_deg: Degrees) -> dict[str, Any]:
        """Those that undo it, and are not given."""
        moves = self._moves(chosen)
        shifts, unclear = self._shifts(moves, len(chosen))
        rise = None if HELICAL in self._given else self._contents.helical_rows_per_turn()
        turns, is_tall = (turned_deg - turned_deg[0]) / 360, self._is_tall(shifts)
        if (is_tall or self._given.get(HELICAL)) and np.ptp(turns):
            slope = round(statistics.linear_regression(turns.tolist(), shifts[:, 1].tolist()).slope, 4)
            if not self._is_tall(rest := (shifts - np.outer(turns, (0, slope))).round(4) + 0):
                shifts, rise = rest, None if HELICAL in self._given else slope
        for move, why in unclear:
            if _SHIFTS not in self._given and (move.way or not self._given.get(HELICAL)):
                raise invalid(f"{self._told(move)} during the projections. {why} {AS_STORED}")
            self.notes.append(f"{self._told(move)}, which is not used. Only the given shifts or helix are undone.")
        if rise:
            self.notes.append(f"The file records a helical scan, in which the picture moves by {rise:g} rows a turn.")
        return ({HELICAL: rise} if rise else {}) | self._rest(shifts)

    def require_still(self, chosen: Indexes | None = None) -> None:
        """For a series, or for some of the projections. Given shifts answer for anything but a helix."""
        if self._contents.helical_rows_per_turn():
            raise invalid(f"The file says that the scan is helical, so it is one volume of all its angles. {AS_STORED}")
        for move in self._seen(self._moves(chosen)):
            if _SHIFTS not in self._given or (move.way == "along" and 4 * self._pixels(move) > self._rows):
                raise invalid(
                    f"{self._told(move)} during the projections, which is undone only in one volume of all of them. "
                    f"For a part, give --shifts, or pick projections with --helical-rows-per-turn. {AS_STORED}"
                )
            self.notes.append(f"{self._told(move)}, which is not used. Only the given shifts are undone.")

    def moves_at_all(self) -> bool:
        """If so, no re-run may mix other projections with the chosen ones."""
        return _SHIFTS not in self._given and any(self._seen(self._contents.moves(None)))

    def _rest(self, shifts: NDArray[np.float64]) -> dict[str, Any]:
        if np.ptp(shifts, axis=0).max() <= _STILL_PIXELS:
            return {}
        told = f"The sample's recorded moves, of up to {np.abs(shifts).max():.3g} pixels, are"
        if _SHIFTS in self._given:
            self.notes.append(f"{told} not used. The given shifts take their place.")
            return {}
        if self._is_tall(shifts):
            raise invalid(
                f"The sample's recorded height changes by {np.ptp(shifts[:, 1]):.3g} rows, and not steadily as in a "
                f"helix. Choose one height with --turn or --pick-projections, or {_OWN_SHIFTS}. {AS_STORED}"
            )
        self.notes.append(f"{told} undone.")
        return {_SHIFTS: shifts.tolist()}

    def _shifts(self, moves: list[Move], count: int) -> tuple[NDArray[np.float64], list[tuple[Move, str]]]:
        """(projection, 2), from the first one's place. Also the moves that they do not hold, each with the reason."""
        shifts, unclear = np.zeros((count, 2)), list[tuple[Move, str]]()
        on_the_beam = next((move for move in moves if move.way == "beam" and self._pixels(move) > _STILL_PIXELS), None)
        for move in (move for move in moves if move.way != "beam"):
            if not move.way:
                why = f"It is not known which way. Give --shifts or --helical-rows-per-turn{move.remedy}."
            elif len(move.places) != count or not np.isfinite(move.places).all():
                why = f"Some of its places are missing, so {_OWN_SHIFTS}."
            elif move.way == "across" and on_the_beam:
                why = (
                    f"{on_the_beam.name} changes too, as for a centring stage that turns with the sample and does not "
                    f"move the axis. So {_OWN_SHIFTS}."
                )
            else:
                shifts[:, int(move.way == "along")] = (move.places[0] - move.places) * self._scale(move)
                continue
            unclear += [(move, why)] * (self._pixels(move) > _STILL_PIXELS)
        return shifts.round(4) + 0, unclear

    def _moves(self, chosen: Indexes | None) -> list[Move]:
        """Those whose size is known. The others are named."""
        moves = self._contents.moves(chosen)
        self.notes += (
            f"{move.name} changes by {move.travel:.3g} during the projections. Without its units and a pixel size, it "
            "is not known whether this translation blurs the slices."
            for move in moves
            if not self._scale(move) and move.way != "beam"
        )
        return list(filter(self._scale, moves))

    def _seen(self, moves: list[Move]) -> list[Move]:
        return [move for move in moves if move.way != "beam" and self._pixels(move) > _STILL_PIXELS]

    def _scale(self, move: Move) -> float:
        """The pixels in one of its units, or 0 if that is not known."""
        if not (move.unit_um and self._pixel_um):
            return 0
        return move.unit_um / self._pixel_um / (self._contents.pixel_aspect() if move.way == "along" else 1)

    def _pixels(self, move: Move) -> float:
        return move.travel * self._scale(move)

    def _told(self, move: Move) -> str:
        return f"{move.name} moves the sample by {self._pixels(move):.3g} pixels"

    def _is_tall(self, shifts: NDArray[np.float64]) -> bool:
        return bool(4 * np.ptp(shifts[:, 1]) > self._rows)
