"""Running a cluster on this machine."""

import contextlib
import shutil
import sys
from collections.abc import Iterator
from pathlib import Path

import msgspec

from slicefarm.archive.opening import open_archive
from slicefarm.blobs.protocol import archive_identity
from slicefarm.client.access import operator_access
from slicefarm.local.archive import create_archive, refuse_to_share, refuse_to_strand
from slicefarm.local.catalog import Archived, ask_for_archived
from slicefarm.local.folder import Folder, occupying
from slicefarm.local.layout import lay_out, numbered
from slicefarm.local.limits import raise_open_file_limit
from slicefarm.local.plan import MAX_NODES_IN_A_ROLE, LocalPlan
from slicefarm.local.ports import Ports
from slicefarm.local.processes import Program, supervising
from slicefarm.local.readiness import retire, wait_until_ready
from slicefarm.model.config import ClusterConfig, load_config
from slicefarm.model.errors import invalid
from slicefarm.model.paths import exists
from slicefarm.model.roles import Role
from slicefarm.net.keys import for_role
from slicefarm.sources.output import write_private

__all__ = ["LocalPlan", "local_cluster"]


@contextlib.contextmanager
def local_cluster(directory: Path, plan: LocalPlan) -> Iterator[Path]:
    """Starts a cluster on the data in `directory`, yields its cluster.json once it is ready, and then stops it."""
    raise_open_file_limit()
    with occupying(directory) as folder, Ports() as ports:
        config = _configure(folder, plan, ports)
        workers = numbered("worker", plan.workers)
        roles: dict[str, Role] = {node.name: node.role for node in config.nodes}
        roles |= dict.fromkeys(workers, "worker")
        for name in roles:
            (folder.path / name).mkdir(mode=0o700, exist_ok=True)
        in_tier = workers[plan.workers - plan.tier_workers :]
        flags = {name: ["--name", name, *["--zone", "tier"] * (name in in_tier)] for name in roles}
        for name in workers if plan.racks else ():
            flags[name] += ["--rack", str(plan.rack_of(name))]
        nodes = [
            _program(folder, name, "slicefarm", role, *flags[name], config=folder.role_file(role))
            for name, role in roles.items()
        ]
        link = _program(folder, "link", "slicefarm.local.relay", *(["--shared"] if plan.shared_link else []))
        with supervising([link, *nodes] if config.relays else nodes) as processes:
            wait_until_ready(config, workers, processes)
            retire(config, numbered("worker", MAX_NODES_IN_A_ROLE)[plan.workers :])  # It may have had more before.
            write_private(folder.cluster_file, _description(folder, plan, config, nodes, roles))
            yield folder.cluster_file


def _configure(folder: Folder, plan: LocalPlan, ports: Ports) -> ClusterConfig:
    previous = load_config(folder.config_file) if exists(folder.config_file) else None
    config = lay_out(folder.path, plan, previous, ports)
    if config.uses_etcd and not shutil.which("etcd"):
        raise invalid("More than one coordinator needs etcd on PATH. On Debian or Ubuntu: apt-get install etcd-server")
    if previous and config.archive_dir:
        refuse_to_share(config, previous)
    identity, holds_scans = archive_identity(config.secret), False
    if previous and previous.archive_dir and config.archive_dir and config.archive_dir != previous.archive_dir:
        archived = _ask_for_archived(folder, config)
        refuse_to_strand(archived.scans, previous.archive_dir, open_archive(config))
        identity, holds_scans = archived.identity or identity, bool(archived.scans)
    if config.archive_dir and config.archive_dir != (previous and previous.archive_dir):
        create_archive(config, identity, holds_scans)
    # The secret is saved first. All nodes are on one host, so each role has one file.
    for node in (config.coordinators[0], config.ledgers[0], config.nodes[-1]):
        write_private(folder.role_file(node.role), msgspec.toml.encode(for_role(config, node.role, node.host)))
    write_private(folder.role_file("worker"), msgspec.toml.encode(for_role(config, "worker")))
    return config


def _ask_for_archived(folder: Folder, config: ClusterConfig) -> Archived:
    """Runs the ledgers alone, on a file of their own, so that a refusal leaves the configuration as it was."""
    file = folder.trial_config_file
    ledgers = [_program(folder, n.name, "slicefarm", "ledger", "--name", n.name, config=file) for n in config.ledgers]
    write_private(file, msgspec.toml.encode(for_role(config, "ledger", config.ledgers[0].host)))
    try:
        with supervising(ledgers) as processes:
            return ask_for_archived(config, processes)
    finally:
        file.unlink()


def _program(folder: Folder, name: str, module: str, *arguments: str, config: Path | None = None) -> Program:
    # -P keeps the working directory off the import path, so that the command means the same from anywhere.
    argv = [sys.executable, "-P", "-m", module, *arguments, "--config", str(config or folder.config_file)]
    return Program(name, argv, folder.logs / f"{name}.log", has_witness=arguments[:1] == ("worker",))


def _description(
    folder: Folder, plan: LocalPlan, config: ClusterConfig, programs: list[Program], roles: dict[str, Role]
) -> bytes:
    nodes = [
        {
            "name": one.name,
            "role": roles[one.name],
            "pid": one.pid,
            "data_dir": str(folder.path / one.name),
            "argv": one.argv,
        }
        | ({"rack": plan.rack_of(one.name)} if plan.racks else {})
        for one in programs
    ]
    return (
        msgspec.json.format(msgspec.json.encode(msgspec.to_builtins(operator_access(config)) | {"nodes": nodes}))
        + b"\n"
    )
