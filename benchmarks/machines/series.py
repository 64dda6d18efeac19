"""A series that runs beside the benchmark's scans."""

import functools
import shlex
from collections.abc import Callable, Iterable
from dataclasses import dataclass, replace
from typing import Any

from benchmarks.flags import chosen, flag, parser_for
from benchmarks.machines.layout import Layout
from benchmarks.series import Figures, Trial, figures_of, make_frames, send_share, watch_alone
from slicefarm.detector.children import run_in_children

_SPAWNING_S = 3


@dataclass(frozen=True)
class Series:
    series: str = flag("", "the flags of benchmarks.series for a series beside the scans. Its --senders are a host's")

    def prepare(self, layout: Layout) -> None:
        if self.series and layout.me in (layout.observer, *layout.senders):
            make_frames(self._trial(layout), layout.data_dir)

    def play(self, layout: Layout, start_at: float) -> list[Any]:
        """What each of this machine's processes saw."""
        if not self.series:
            return []
        shared = (trial := self._trial(layout)), layout.cluster_file, layout.data_dir, start_at + _SPAWNING_S
        jobs: list[Callable[[], Any]] = []
        if layout.me == layout.observer:
            jobs = [functools.partial(watch_alone, *shared)]
        elif layout.me in layout.senders:
            shares = range(layout.senders.index(layout.me), trial.senders, len(layout.senders))
            jobs = [functools.partial(send_share, *shared, share) for share in shares]
        return run_in_children(jobs)

    def figures(self, layout: Layout, played: Callable[[str], Iterable[Any]]) -> Figures | None:
        if not self.series:
            return None
        (seen,) = played(layout.observer)
        return figures_of(self._trial(layout), seen, [sent for host in layout.senders for sent in played(host)])

    def _trial(self, layout: Layout) -> Trial:
        trial = chosen(Trial, parser_for(None, Trial).parse_args(shlex.split(self.series)))
        return replace(trial, senders=trial.senders * len(layout.senders))
