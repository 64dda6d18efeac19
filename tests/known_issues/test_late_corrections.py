"""See the end of journal/sectors.md."""

from benchmarks.sectors import trial
from tests.known_issues.expecting import by_chance, the_bug


@by_chance  # It depends on the last bits of the made-up frames, which numpy may give otherwise on another CPU.
def test_late_rings_with_closing_flats_keep_the_bound(monkeypatch):
    monkeypatch.setattr("slicefarm.model.sectors.LEAST_COLUMNS", 512)
    _, error = trial(30217)
    with the_bug():
        assert error is None or (error < 1 / 30).all()
