"""What stores and workers say to the leading coordinator, and hear back.

Reports and orders state what *is*, not what changed. So any of them may be lost or repeated, and a new coordinator
learns everything from the next report.
"""

HEARTBEAT_S = 0.25
BUSY_HOLD_S = 1.0
"""In a crowd, the report of a worker with rows is held for up to so long. That is well inside a lease."""
