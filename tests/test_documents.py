"""The documents' links lead somewhere, every page can be found, and the manual's files and flags exist."""

import re
from pathlib import Path

import pytest
import typer

from docs import generate
from journal.bugs import index as bugs
from slicefarm.cli import app
from slicefarm.coordinator.core.health import alarms
from slicefarm.model import config

ROOT = Path(__file__).resolve().parents[1]
BESIDE_THE_CODE = sorted(
    page for folder in ("src/slicefarm", "checker", "benchmarks") for page in (ROOT / folder).rglob("README.md")
)
MANUAL = [ROOT / "README.md", ROOT / "CONTRIBUTING.md", *sorted((ROOT / "docs").glob("*.md")), *BESIDE_THE_CODE]
PAGES = sorted(
    {*MANUAL, *(page for folder in ("", "journal/**/", "experiments/") for page in ROOT.glob(f"{folder}*.md"))}
)
CODE = ("src", "tests", "benchmarks", "checker", "experiments")


def prose(page):
    return re.sub(r"```.*?```", "", page.read_text(), flags=re.DOTALL)


def links(page):
    for file, anchor in re.findall(r"\]\((?!https?:)([^)#]*)#?([^)]*)\)", prose(page)):
        yield (page.parent / file).resolve() if file else page, anchor


def anchors(page):
    headings = re.findall(r"^#+ (.*)", prose(page), re.MULTILINE)
    return {re.sub(r"[^\w -]", "", heading).lower().replace(" ", "-") for heading in headings}


def test_every_link_has_its_file_and_heading():
    broken = [
        (page.name, target.name, anchor)
        for page in PAGES
        for target, anchor in links(page)
        if not target.exists() or (anchor and anchor not in anchors(target))
    ]
    assert broken == []


@pytest.mark.parametrize(("index", "folder"), [("README.md", "docs"), ("journal/README.md", "journal")])
def test_an_index_lists_every_page(index, folder):
    listed = {target for target, _ in links(ROOT / index)}
    assert set((ROOT / folder).glob("*.md")) - listed - {ROOT / index} == set()


def test_the_manual_leads_to_every_page_beside_the_code():
    linked = {target for page in MANUAL for target, _ in links(page) if target != page}
    assert set(BESIDE_THE_CODE) - linked == set()


def test_the_code_names_only_pages_and_headings_that_exist():
    sources = [file for folder in CODE for file in (ROOT / folder).rglob("*") if file.suffix in (".py", ".c", ".h")]
    named = {found for file in sources for found in re.findall(r"\b(docs/[\w-]+\.md)#?([\w-]*)", file.read_text())}
    assert len(named) > 10
    broken = [
        (page, anchor)
        for page, anchor in named
        if not (ROOT / page).exists() or (anchor and anchor not in anchors(ROOT / page))
    ]
    assert broken == []


def test_the_page_on_health_has_every_alarm_and_warning():
    rows = re.findall(r"^\|[^|]*\|([^|]*)\|([^|]*)\|$", (ROOT / "docs/health.md").read_text(), re.MULTILINE)
    listed = [set(re.findall(r"`(\w+)`", " ".join(column))) for column in zip(*rows, strict=True)]
    assert listed == [set(alarms._ALARMS), set(alarms._WARNINGS)]


def test_the_index_of_bugs_is_current_and_lists_every_entry():
    assert bugs.INDEX.read_text() == bugs.index(), "Run: python -m journal.bugs.index"
    assert set(bugs.INDEX.parent.glob("*/*.md")) <= {target for target, _ in links(bugs.INDEX)}


def test_the_reference_is_current_and_has_every_key():
    for page, text in generate.pages().items():
        assert page.read_text() == text, "Run: python -m docs.generate"
    kinds = config.ClusterConfig, config.LedgerNode, config.StoreNode, config.WorkerSettings, config.Capacities
    listed = re.findall(r"^\| `(\w+)`", (ROOT / "docs/configuration.md").read_text(), re.MULTILINE)
    assert {key for kind in kinds for key in kind.__struct_fields__} == set(listed)


def test_the_manual_names_only_files_that_exist():
    files = [f"/{path.relative_to(ROOT)}" for folder in CODE for path in (ROOT / folder).rglob("*")]
    named = [(page.name, name) for page in MANUAL for name in re.findall(r"`([\w/]+\.(?:py|c|js))`", prose(page))]
    assert len(named) > 50
    known = [*files, "/setup.py"]
    assert [(page, name) for page, name in named if not any(file.endswith(f"/{name}") for file in known)] == []


def test_the_manuals_commands_have_the_flags_that_it_gives_them():
    commands, unknown, seen = typer.main.get_command(app).commands, [], 0
    for page in MANUAL:
        for line in re.findall(r"(?:^ *|`|\$ |&& )slicefarm ([a-z][^`#&>\n]*)", page.read_text(), re.MULTILINE):
            first, *rest = line.split()
            if first == "turns":  # The README's first sentence.
                continue
            command = commands[first].commands[rest[0]] if first == "bridge" else commands[first]
            flags = {flag for one in command.params for flag in (*one.opts, *one.secondary_opts)}
            unknown += [(page.name, first, flag) for flag in re.findall(r"--[a-z-]+", line) if flag not in flags]
            seen += 1
    assert seen > 80
    assert unknown == []


def test_no_command_in_the_manual_sends_frames_with_the_operators_file():
    sending = re.compile(r"slicefarm (?:simulate|submit|watch|bridge)\b[^`\n]*--cluster cluster\.json")
    assert [page.name for page in MANUAL if sending.search(page.read_text())] == []
