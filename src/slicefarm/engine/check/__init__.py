"""The consistency check: what a few rows of the frames say about the scan. It never changes a slice.

Each row is examined alone (`rows.examine`), wherever its frames are, and `report.report_of` weighs the rows' answers.
"""

from slicefarm.engine.check.report import listing_frames, refuse_mixed_up_frames, refuse_wrong_angles, report_of
from slicefarm.engine.check.rows import examine
from slicefarm.engine.check.sinogram import Sinogram
from slicefarm.engine.check.whole import check_scan, supported_angles, weigh_all_rows

__all__ = [
    "Sinogram",
    "check_scan",
    "examine",
    "listing_frames",
    "refuse_mixed_up_frames",
    "refuse_wrong_angles",
    "report_of",
    "supported_angles",
    "weigh_all_rows",
]
