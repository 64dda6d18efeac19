"""The `slicefarm` command. Each command imports its heavy modules itself, so that nodes start fast."""

import gc
import os
import signal
import sys
from typing import Annotated, Any

import typer

from slicefarm.cli import (
    access,
    accounts,
    bridges,
    export,
    ledgers,
    manage,
    members,
    nodes,
    reruns,
    scans,
    upgrades,
    upkeep,
    watch,
)
from slicefarm.cli.reports import printable
from slicefarm.model.errors import Problem

app = typer.Typer(
    help="Turns streamed tomography scans into final slices on a cluster.",
    no_args_is_help=True,
    add_completion=False,
    pretty_exceptions_enable=False,  # Rich tracebacks can show locals, which hold the secret.
)
_PANELS: dict[str, list[Any]] = {
    "Starting and sending": [scans.demo, nodes.up, scans.simulate, scans.submit, watch.watch, scans.reconstruct],
    "Scans and their results": [manage.scans, manage.status, manage.report, manage.preview, export.export, access.link],
    "Changing scans": [reruns.rerun, reruns.sweep, manage.cancel, manage.delete, accounts.keep, upkeep.archive],
    "For the operator: upgrading": [upgrades.versions, upgrades.finalize],
    "For the operator: health": [upkeep.health, upkeep.nodes, upkeep.drain, upkeep.retire],
    "For the operator: adding and removing nodes": [members.join, members.leave],
    "For the operator: the ledger": [ledgers.backup, ledgers.rebuild, ledgers.serve_without],
    "For the operator: the data": [accounts.usage, accounts.expiring, upkeep.begin_archive, upkeep.confirm_deletions],
    "For the operator: running one node": [nodes.coordinator, nodes.store, nodes.worker, nodes.ledger],
    "For the operator: setting up": [nodes.check, nodes.ready, nodes.describe, access.certificates, access.roles],
    "For the operator: tokens": [access.token, access.tokens, access.revoke],
}
for panel, commands in _PANELS.items():
    for command in commands:
        app.command(rich_help_panel=panel)(command)
app.add_typer(bridges.app, name="bridge", rich_help_panel="Starting and sending")


def _print_version(asked: bool) -> None:
    if asked:
        from slicefarm.model.recipe import SOFTWARE

        typer.echo(SOFTWARE)
        raise typer.Exit


@app.callback()
def _options(
    version: Annotated[bool, typer.Option("--version", callback=_print_version, help="Print the version.")] = False,
) -> None:
    pass


def main() -> None:
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")  # Its pool would spin on every core after each small fit.
    os.environ.pop("HDF5_USE_FILE_LOCKING", None)  # It could make HDF5 lock a detector's files against our will.
    # Every request to stop unwinds like Ctrl-C, so that a command stops the processes that it started.
    signal.signal(signal.SIGINT, signal.default_int_handler)
    signal.signal(signal.SIGTERM, _interrupt)
    if signal.getsignal(signal.SIGHUP) != signal.SIG_IGN:  # As under nohup.
        signal.signal(signal.SIGHUP, _interrupt)
    sys.unraisablehook = _interrupt_again
    try:
        app(prog_name="slicefarm")
    except Problem as problem:
        _fail(str(problem))
    except OSError as error:
        if error.filename is None:
            raise
        _fail(f"Cannot use {error.filename}: {error.strerror}.")
    finally:
        gc.freeze()  # Spares the tenth of a second in which Python would collect every module on its way out.


def _fail(text: str) -> None:
    """It may quote a user's text, such as a step's value."""
    sys.exit("Error: " + "\n".join(map(printable, text.split("\n"))))


def _interrupt(*_: object) -> None:
    """asyncio turns SIGINT into a cancellation. A `KeyboardInterrupt` raised inside its loop could be lost."""
    signal.raise_signal(signal.SIGINT)


def _interrupt_again(lost: Any) -> None:
    """Python ignores what is raised in a fork's hook or in a finalizer, so a request to stop there comes again."""
    if issubclass(lost.exc_type, KeyboardInterrupt):
        signal.signal(signal.SIGALRM, _interrupt)
        signal.setitimer(signal.ITIMER_REAL, 0.05)
    else:
        sys.__unraisablehook__(lost)
