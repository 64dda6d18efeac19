"""The CPU time of the check beside that of the engine, on the synthetic detector's scans.

python -m experiments.checks.cost
"""

import time

import msgspec
import numpy as np

from slicefarm import engine
from slicefarm.engine.check import Sinogram, examine, report_of
from slicefarm.model.report import checked_rows
from slicefarm.model.scan import FRAME_KINDS
from slicefarm.sources.synthetic import SyntheticScan, synthetic_settings

CHUNK = 64


def measure(rows: int, columns: int, angles: int) -> str:
    settings, checked = synthetic_settings(rows, columns, angles), checked_rows(rows)
    source, band = SyntheticScan(settings), range(rows // 2, rows // 2 + 8)
    frames = {kind: source.read_band(kind, range(settings.count(kind)), band) for kind in FRAME_KINDS}
    timings = []
    for _ in range(5):
        began, sinogram = time.process_time(), Sinogram(settings)
        for kind, some in frames.items():
            for start in range(0, len(some), CHUNK):
                sinogram.add(kind, some[start : start + CHUNK, :1])
        fed = time.process_time()
        check = examine(sinogram, 0)
        examined = time.process_time()
        report_of([msgspec.structs.replace(check, row=row) for row in checked], settings)
        reported = time.process_time()
        with engine.Threads(1) as threads:
            list(
                engine.reconstruct(settings, lambda kind, some, _: frames[kind][some.start : some.stop], threads, band)
            )
        timings.append(np.diff([began, fed, examined, reported, time.process_time()]))
    feed, fit, weigh, slices = 1e3 * np.median(timings, axis=0)
    share = len(checked) * (feed + fit) / (rows * slices / len(band))
    return (
        f"| {angles} x {rows} x {columns} | {len(checked)} | {feed:.1f} + {fit:.1f} | {slices / len(band):.1f} | "
        f"{share:.1%} | {weigh:.2f} | {len(msgspec.msgpack.encode(check))} |"
    )


if __name__ == "__main__":
    print("| Scan | Rows checked | Gathering + fit, ms a row | Engine, ms a row | Share | Report, ms | Bytes a row |")
    print("|---|---|---|---|---|---|---|")
    for shape in ((128, 256, 400), (512, 512, 750), (256, 2048, 3000), (2048, 2048, 3000)):
        print(measure(*shape), flush=True)
