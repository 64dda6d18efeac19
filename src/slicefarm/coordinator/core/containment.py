"""Keeping one scan's trouble from the others."""

import contextlib
import logging
import traceback
from collections.abc import Iterator

from slicefarm.coordinator.core.notes import Notes
from slicefarm.coordinator.core.queued import Queued


@contextlib.contextmanager
def containing(notes: Notes, scan: Queued) -> Iterator[None]:
    """An error fails this scan, once it has all its frames. It would end this leader, and then each of the next.

    The catalog works out what may fail before it changes anything, so no change is left without its write.
    """
    try:
        yield
    except Exception as error:
        if not scan.failures.verdict:
            reason = f"The coordinator met an error in this scan ({error!r:.300}). Please report it."
            scan.failures.verdict = None if scan.header.ended else reason
            text, trace = f"ALARM in {scan.name!r}. {reason}", traceback.format_exc()
            notes.add("scan_error", text, logging.ERROR, scan=scan.name, traceback=trace)
