"""Which files each run has begun, also the runs that are left alone. Pure.

A run may write its frames over those of an earlier one, and name the file only afterwards. But it takes no frame before
its start. So what was read before a later run's start is safe, and anything else once that run has stopped.
"""

from dataclasses import dataclass, field

from slicefarm.bluesky.runs import Document


@dataclass
class Heard:
    is_running: bool = True
    begun: set[str] = field(default_factory=set)
    """The URIs of the files that it has written from their first place on."""


class History:
    """One thread tells it of documents, and any may look."""

    def __init__(self) -> None:
        self.runs: list[Heard] = []
        self._running, self._resources = dict[str, Heard](), dict[str, tuple[Heard, str]]()

    def hear(self, name: str, document: Document) -> None:
        if name == "start" and document["uid"] not in self._running:
            self.runs.append(self._running.setdefault(document["uid"], Heard()))
        elif name == "stop" and (run := self._running.pop(document["run_start"], None)):
            run.is_running = False
        elif name == "stream_resource" and (run := self._running.get(document.get("run_start", ""))):
            self._resources[document["uid"]] = run, document["uri"]
        elif name == "stream_datum" and (named := self._resources.pop(document["stream_resource"], None)):
            named[0].begun.update([named[1]] * (document["indices"]["start"] == 0))
