"""Writes the index of the bugs' entries: `python -m journal.bugs.index`."""

from pathlib import Path

INDEX = Path(__file__).with_name("README.md")
_AREAS = {
    "admission": "Admission, deadlines and workers",
    "bridges": "Detector bridges and their spools",
    "checks": "Tests, the checker and benchmarks",
    "clients": "Clients, viewers, exports and access",
    "engine": "The engine, the centre and the report",
    "files": "Reading, following and watching files",
    "ledger": "The ledger and the leader",
    "recovery": "Backups, rebuilds and upgrades",
    "series": "Series and re-runs",
    "upkeep": "Stores, repair, health and the archive",
}
_HEAD = """# Bugs

Each entry tells of one bug found since 0.7.0: who found it, how it showed, its cause, its fix and its test.
[Earlier ones](../bugs.md) share a page.
The areas are rough. `python -m journal.bugs.index` writes this list.
"""


def index() -> str:
    lines = [_HEAD]
    for area, heading in _AREAS.items():
        lines += [f"## {heading}\n"]
        for entry in sorted(INDEX.with_name(area).glob("*.md")):
            title = entry.read_text().partition("\n")[0].removeprefix("# ")
            lines += [f"- [{entry.stem}]({area}/{entry.name}): {title}"]
        lines += [""]
    return "\n".join(lines)


if __name__ == "__main__":
    INDEX.write_text(index())
