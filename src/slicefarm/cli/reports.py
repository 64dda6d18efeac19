"""Scans in words, for people. Whatever users wrote is shown as it is, never as markup or as a terminal's codes."""

import json
import time
from collections.abc import Iterable

import typer
from rich.filesize import decimal

from slicefarm.model.api import ClusterStatus, Refusal, ScanList, ScanStatus
from slicefarm.model.noise import follows_noise
from slicefarm.model.phase import optics_of
from slicefarm.model.recipe import Recipe
from slicefarm.model.report import Report
from slicefarm.model.scan import FRAME_KINDS
from slicefarm.model.selection import runs_of

_MOST_RUNS = 20


def warn(warnings: Iterable[str]) -> None:
    for warning in warnings:
        typer.echo(f"Warning: {printable(warning)}", err=True)


def tell(made: Recipe, told: Iterable[str], is_fresh: bool = False) -> None:
    """What a reconstruction found, and those of its warnings that were not `told` at its start.

    Only the sample of a fresh scan is still there to be centred.
    """
    if made.settings.paganin and not (made.origin and made.origin.asked.sweep and made.origin.asked.sweep.setting):
        typer.echo(f"Phase retrieval used {optics_of(made.settings)}.")
    for line in (*(f"Note: {note}" for note in made.report.notes), *made.report.advice * is_fresh):
        typer.echo(printable(line))
    if (search := made.search) and search.by_row:
        typer.echo(
            f"Found the centre at {search.center:g}, with a spread of {search.spread:g} over {len(search.by_row)} rows."
        )
    warn(warning for warning in made.warnings if warning not in told)


def scan_table(listed: ScanList) -> str:
    lines = ["No scans."]
    if listed.scans:
        heads = ["Scan", "State", "Frames", "Slices", "Size", "Left", "Centre", "Accepted", "Notes"]
        lines = aligned([heads, *(_table_row(status, listed.size_bytes.get(status.name)) for status in listed.scans)])
    if listed.more:
        lines.append("There are older scans. See them with --skip or --limit.")
    if listed.refusals:
        lines += ["", *map(refusal_line, listed.refusals)]
    if listed.more_refusals:
        lines.append(f"Refusals that are not shown: {listed.more_refusals:,}. Find them with --match.")
    return "\n".join(lines)


def refusal_line(refusal: Refusal) -> str:
    return printable(f"{refusal.name} was refused at {local_time(refusal.at)}: {refusal.detail}")


def bare_report(scan: str, status: ScanStatus) -> str:
    facts = [["Scan", scan], ["State", _state(status)], ["Recipe", "cannot be read"]]
    return "\n".join(aligned([*facts, *(["Warning", printable(warning)] for warning in status.warnings)]))


def scan_report(scan: str, status: ScanStatus, recipe: Recipe) -> str:
    settings = recipe.settings
    left = "" if status.time_left_s is None else f", about {_duration(status.time_left_s)} left"
    if status.state == "complete":
        left += ", with an unknown tail" if status.tail_s is None else f", with a tail of {status.tail_s:.1f} s"
    left += f", which MISSED its {settings.deadline_s:g} s deadline" if status.missed_deadline else ""
    size = f", each {status.slice_columns} x {status.slice_columns}" if status.slice_columns else ""
    slices = status.rows * (1 if status.volumes is None else status.volumes)
    within = f"within {settings.rms_tolerance:g} of a slice's RMS" if settings.rms_tolerance else "none"
    facts = [
        ["Scan", scan],
        ["State", _state(status) + left],
        ["Accepted", local_time(status.accepted_at)],
        ["Expires", "never, since it is kept" if status.kept else local_time(status.expires_at)],
        [
            "Frames",
            f"{status.saved_frames:,} of {status.frames:,} saved" + f" in {status.rerun_of}" * bool(status.rerun_of),
        ],
        *(["Missing", f"{kind} {runs(lost)}"] for kind, lost in status.missing_frames.items() if lost),
        ["Volumes", "" if status.volumes is None else f"{status.final_volumes:,} of {status.volumes:,} final"],
        ["Slices", f"{status.final_slices:,} of {slices:,} final{size}"],
        ["Centre", _center(recipe, status)],
        ["Tilt", f"{settings.tilt_deg:g} degrees are corrected" if settings.tilt_deg else ""],
        ["Shifts", "undone" * bool(settings.shifts_px)],
        ["Helix", _helix(recipe)],
        ["Lens", "its distortion is undone" * bool(settings.distortion)],
        ["Binning", f"{settings.bin} x {settings.bin}" if settings.bin > 1 else ""],
        ["Filter", settings.filter + ", sharp" * settings.sharp + ", with ring removal" * settings.remove_rings],
        ["Rings", f"strength {settings.ring_strength:g}" if settings.ring_strength else ""],
        ["Rings", "by sorting" * bool(settings.ring_method)],
        ["Hardening", ", ".join(f"{factor:g}" for factor in settings.beam_hardening or ())],
        *(["Step", printable(f"{step}, at version {step.found.version}")] for step in settings.own_steps),
        ["Repaired", f"{bad:,} of the detector's pixels" if (bad := recipe.flaws.bad_pixels) else ""],
        ["Zingers", "removed" * settings.remove_zingers],
        ["Flats", f"interpolated towards the last {settings.closing_flats}" if settings.closing_flats else ""],
        ["Phase", f"Paganin, with {optics_of(settings)}" if settings.paganin else ""],
        ["Rounding", "by the noise" if follows_noise(settings) else within],
    ]
    for kind in FRAME_KINDS:
        if len(used := settings.used(kind)) < settings.count(kind):
            facts.append(["Uses", f"{kind} {runs(recipe.origin.numbers(kind, used) if recipe.origin else list(used))}"])
    if origin := recipe.origin:
        first = recipe.first_slice * settings.bin
        last = first + (settings.bin if origin.asked.sweep else settings.volume_rows) - 1
        facts.append(
            ["Re-run of", f"{origin.scan}, " + (f"rows {first} to {last}" if last > first else f"row {first}")]
        )
        if (sweep := origin.asked.sweep) and sweep.setting:
            facts.append(["Sweep", f"{sweep.setting} is {', '.join(f'{value:g}' for value in sweep.values)} in turn"])
        facts.append(["Angles", "given to this re-run" * (origin.asked.angles_deg is not None)])
        facts += (["Without", f"{kind} {runs(lost)}"] for kind, lost in origin.missing_frames.items() if lost)
    for key, value in status.metadata.items():
        text = value if isinstance(value, str) else json.dumps(value, ensure_ascii=False)
        facts.append(["Metadata", printable(f"{key}: {text}")])
    facts += (["Warning", printable(warning)] for warning in status.warnings)
    facts += (["Note", printable(note)] for note in recipe.report.notes)
    if status.state in ("stalled", "cancelled") and status.saved_frames < status.frames and not status.rerun_of:
        resend = "Send the missing frames, or use" if status.state == "stalled" else "Use"
        facts.append(["Next", f"{resend} the saved ones with `slicefarm rerun --incomplete`."])
    return "\n".join(aligned([fact for fact in facts if fact[1]]))


def check_report(report: Report) -> str:
    if not report.rows:
        return "No row has been checked."
    figures = [
        ("Centre", report.center, ""),
        ("Tilt", report.tilt_deg, " degrees"),
        ("Sample", report.sample_offset, " pixels off the axis" + ", or more" * report.move_is_lower_bound),
    ]
    facts = [["Checked", f"{report.projections:,} projections of {len(report.rows)} rows"]]
    facts += ([name, "unknown" if value is None else f"{value:g}{unit}"] for name, value, unit in figures)
    facts += (["Advice", printable(advice)] for advice in report.advice)
    facts += [[finding.code, printable(finding.detail)] for finding in report.findings] or [["Findings", "none"]]
    facts += (["Note", printable(note)] for note in report.notes)
    return "\n".join(aligned(facts))


def node_tables(cluster: ClusterStatus) -> str:
    workers, stores = [["Worker", "State", "Cores", "Gups", "Leased rows"]], [["Store", "State", "Free GB", "Of GB"]]
    for worker in cluster.workers:
        state = _health(worker.healthy, worker.draining, not worker.leased_rows)
        workers.append(
            [printable(worker.name), state, f"{worker.cores}", f"{worker.gups:,.1f}", f"{worker.leased_rows}"]
        )
    for store in cluster.stores:
        state = _health(store.healthy, store.draining, store.scans_to_move == 0, store.trouble)
        stores.append([store.name, state, f"{store.free_bytes / 1e9:,.1f}", f"{store.total_bytes / 1e9:,.1f}"])
    leader = f"{cluster.leader} leads{'' if cluster.admitting else ', and admits no scans yet'}."
    repairs = f"Scans that wait for a second copy: {cluster.repairs_pending:,}."
    return "\n".join([f"{leader} {repairs}", "", *aligned(workers), "", *aligned(stores)])


def runs(indexes: list[int]) -> str:
    """Such as `3, 7-9 (4 in all)`."""
    found = runs_of(indexes)
    shown = [f"{first}-{last}" if last > first else str(first) for first, last in found[:_MOST_RUNS]]
    return ", ".join(shown + ["..."] * (len(found) > _MOST_RUNS)) + f" ({len(indexes):,} in all)"


def printable(text: str) -> str:
    return "".join(character if character.isprintable() else ascii(character)[1:-1] for character in text)


def _table_row(status: ScanStatus, size_bytes: int | None) -> list[str]:
    notes = [f"{'sweep' if status.is_sweep else 're-run'} of {status.rerun_of}"] if status.rerun_of else []
    if count := len(status.warnings):
        notes.append(f"{count} warning{'s' * (count > 1)}")
    return [
        status.name,
        _state(status),
        f"{status.saved_frames}/{status.frames}",
        f"{status.final_slices}/{status.rows}"
        if status.volumes is None
        else f"{status.final_volumes}/{status.volumes} volumes",
        decimal(size_bytes) if size_bytes else "",
        "" if status.time_left_s is None else _duration(status.time_left_s),
        "" if status.center is None or status.is_sweep else f"{status.center:g}",
        local_time(status.accepted_at),
        ", ".join(notes),
    ]


def _state(status: ScanStatus) -> str:
    state = "finished" if status.incomplete and status.state == "complete" else status.state
    archive = {None: "", "asked": ", being archived", "done": ", archived"}[status.archive]
    return state + ", waiting for workers" * status.waiting_for_workers + ", INCOMPLETE" * status.incomplete + archive


def _health(healthy: bool, draining: bool, empty: bool, trouble: str = "") -> str:
    return ("FAILING" if trouble else "up" if healthy else "DOWN") + (", drained" if empty else ", draining") * draining


def _helix(recipe: Recipe) -> str:
    rise, first = recipe.settings.helical_rows_per_turn, recipe.helical_first_row
    return f"{rise:g} rows a turn, and slice 0 is row {first} of the first projection" if rise else ""


def _center(recipe: Recipe, status: ScanStatus) -> str:
    if recipe.origin and (sweep := recipe.origin.asked.sweep) and sweep.centers:
        return f"a sweep from {min(sweep.centers):g} to {max(sweep.centers):g}"
    if recipe.settings.center is None:
        has_ended = status.state in ("failed", "cancelled")
        return "not known" if has_ended else "to be searched for, once every frame is there"
    if recipe.search and recipe.search.doubt:
        return f"{recipe.settings.center:g}, a guess"
    how = f", found by search; the rows' own answers differ by {recipe.search.spread:.2g}" if recipe.search else ""
    return f"{recipe.settings.center:g}{how}"


def _duration(seconds: float) -> str:
    if seconds < 120:
        return f"{max(seconds, 1):.0f} s"
    return f"{seconds / 60:.0f} min" if seconds < 7200 else f"{seconds / 3600:.1f} h"


def local_time(unix_time: float | None, form: str = "%F %T") -> str:
    return "" if unix_time is None else time.strftime(form, time.localtime(unix_time))


def aligned(rows: list[list[str]]) -> list[str]:
    """Never cut or wrapped, so that a name can be copied, and a line found with grep."""
    from rich.cells import cell_len

    widths = [max(map(cell_len, column)) + 2 for column in zip(*rows, strict=True)]
    padded = ((cell + " " * (width - cell_len(cell)) for cell, width in zip(row, widths, strict=True)) for row in rows)
    return ["".join(cells).rstrip() for cells in padded]
