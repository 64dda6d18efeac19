"""Promises about admission, for a history of the overload check. A scan's name starts with its phase."""

from collections.abc import Iterator
from dataclasses import dataclass

from checker.history import Declared, Due, History
from checker.judge import Verdict, judge
from checker.judge.lifecycle import explicit_refusal
from checker.judge.story import Story, cite, stories

REFUSAL_S = 1.0
DEADLINE_S = 60.0
DELAY_S = 2.0
SURELY_FITS_S = DEADLINE_S / 2
"""A scan must be accepted if all unfinished work and its own would take less than this with one worker lost."""
SURELY_SAVED_S = 6.0
"""The same where saving is what is short. It is half the time for which a detector may have to hold its frames."""


@dataclass(frozen=True)
class Admissions:
    """The figures that the promises are about."""

    refusals_s: list[float]
    tails_s: dict[str, float]
    delays_s: dict[str, float]
    """How much later each early scan finished in the rush than alone."""
    uncompared: list[str]
    """The lone scans that were refused, or whose twins were."""
    backlogs_s: dict[str, float]
    """At each refusal, an upper bound on the work that accepting would have left to do."""
    accepted_after_rush: int

    def __str__(self) -> str:
        return (
            f"{len(self.tails_s)} accepted, worst tail {max(self.tails_s.values(), default=0):.1f} s; "
            f"{len(self.refusals_s)} refused, the slowest in {max(self.refusals_s, default=0):.3f} s, "
            f"with no less than {min(self.backlogs_s.values(), default=0):.1f} s of work unfinished; "
            f"earlier scans delayed by at most {max(self.delays_s.values(), default=0):.2f} s; "
            f"{self.accepted_after_rush} accepted after the rush"
        )


def measure_tails_s(history: History) -> dict[str, float]:
    complete_s = {story.declared.scan: story.complete_s for story in stories(history)}
    return {due.scan: complete_s[due.scan] - due.at_s for due in history.all(Due)}


def measure(history: History, spare_updates_per_s: float) -> Admissions:
    scans = stories(history)
    tails_s = measure_tails_s(history)
    refusals = [(story, call) for story in scans for call in story.asked("open") if call.status == 429]

    def backlog_s(refused: Story, from_s: float, until_s: float) -> float:
        unfinished = [s for s in scans if s.accepted_s < until_s + REFUSAL_S and s.complete_s > from_s]
        return sum(story.declared.updates for story in [refused, *unfinished]) / spare_updates_per_s

    twins = {name: name.replace("/alone-", "/early-") for story in scans if "/alone-" in (name := story.declared.scan)}
    delays_s = {lone: tails_s[twin] - tails_s[lone] for lone, twin in twins.items() if {lone, twin} <= tails_s.keys()}
    return Admissions(
        refusals_s=[call.end_s - story.asked("open")[0].start_s for story, call in refusals],
        tails_s=tails_s,
        delays_s=delays_s,
        uncompared=[lone for lone in twins if lone not in delays_s],
        backlogs_s={cite(call): backlog_s(story, call.start_s, call.end_s) for story, call in refusals},
        accepted_after_rush=sum("/after-" in name for name in tails_s),
    )


def judge_overload(history: History, spare_updates_per_s: float, saving: bool = False) -> Verdict:
    # Here a refused detector does not ask again, so its scan is not expected to finish.
    accepted = {due.scan for due in history.all(Due)}
    verdict = judge(History(e for e in history.entries if not isinstance(e, Declared) or e.scan in accepted))
    breaches = [("explicit_refusal", breach) for story in stories(history) for breach in explicit_refusal(story)]
    broken = _broken_admissions(measure(history, spare_updates_per_s), SURELY_SAVED_S if saving else SURELY_FITS_S)
    for promise, evidence in [*breaches, *broken]:
        verdict.setdefault(promise, []).append(evidence)
    return verdict


def _broken_admissions(figures: Admissions, surely_fits_s: float) -> Iterator[tuple[str, str]]:
    if not figures.refusals_s:
        yield "quick_refusal", "the rush was never refused"
    if (slowest_s := max(figures.refusals_s, default=0)) > REFUSAL_S:
        yield "quick_refusal", f"a refusal took {slowest_s:.2f} s"
    for name, tail_s in figures.tails_s.items():
        if tail_s > DEADLINE_S:
            yield "deadline_met", f"{name} had a tail of {tail_s:.1f} s"
    for name, delay_s in figures.delays_s.items():
        if delay_s > DELAY_S:
            yield "earlier_scans_undelayed", f"the twin of {name} took {delay_s:.2f} s longer in the rush"
    for name in figures.uncompared:
        yield "earlier_scans_undelayed", f"{name} or its twin was refused, so they could not be compared"
    for refusal, backlog_s in figures.backlogs_s.items():
        if backlog_s < surely_fits_s:
            yield "fitting_work_accepted", f"{refusal} with at most {backlog_s:.1f} s of work to do"
    if not figures.accepted_after_rush:
        yield "admission_recovers", "nothing was accepted after the rush"
