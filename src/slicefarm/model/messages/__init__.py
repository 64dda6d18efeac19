"""What stores and workers say to the leading coordinator, and hear back.

Reports and orders state what *is*, not what changed. So any of them may be lost or repeated, and a new coordinator
learns everything from the next report.
"""

HEARTBEAT_S = 0.25
