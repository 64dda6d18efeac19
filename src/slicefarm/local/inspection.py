"""What a valid configuration can still get wrong: in its plan, and on the machine where it is read."""

import contextlib
import os
import re
import shutil
import socket
import ssl
from collections.abc import Iterator, Sequence
from pathlib import Path

import psutil

from slicefarm.archive.opening import open_archive
from slicefarm.blobs.protocol import SCAN_ID_PATTERN
from slicefarm.ledger.formats import why_not_private
from slicefarm.model.config import ClusterConfig
from slicefarm.model.errors import Problem
from slicefarm.model.nodes import Node, is_loopback
from slicefarm.model.paths import is_dir
from slicefarm.net.keys import keys_of
from slicefarm.net.tls import authorities, showing, trusting
from slicefarm.store.keeping.pack import INDEX_FILE, PACK_FILE


def risks(config: ClusterConfig, file: Path) -> Iterator[str]:
    """The cluster runs in spite of these."""
    if file.stat().st_mode & 0o007:
        yield f"Anyone on this machine can read the {'keys' if config.keys else 'secret'}. Run: chmod o= {file}"
    if plain := [node.name for node in config.nodes if not node.uses_tls and not is_loopback(node.host)]:
        yield f"tls is false, so tokens and data cross the network in the clear, at {', '.join(plain)}."
    for host in dict.fromkeys(node.host for node in config.nodes):
        if not _addresses(host):
            yield f"host {host!r} does not resolve on this machine."
    for node in config.nodes:
        if not Path(node.data_dir).is_absolute():
            yield f"The data_dir of {node.name} is relative, so it depends on where the node is started."
    members = config.membership
    roles: list[tuple[str, Sequence[Node], int, str]] = [
        ("ledgers", config.ledgers, 3, "stops the cluster"),
        ("coordinators", config.coordinators, 2, "stops all scans"),
        ("stores", [members[name] for name in members.in_zone("tier")], 3, "stops the taking of frames"),
    ]
    for role, nodes, least, effect in roles:
        machine_of = {node: members.machine_of(node.name) if role == "stores" else node.host for node in nodes}
        if len({node.host for node in config.nodes}) > 1 and len(set(machine_of.values())) < least:
            yield f"{role} are on fewer than {least} machines, so the loss of one {effect}."
        for rack in sorted({node.rack for node in nodes if node.rack}):
            left = [machine_of[node] for node in nodes if node.rack != rack]
            goes_on = {"ledgers": 2 * len(left) > len(nodes), "coordinators": bool(left), "stores": len(set(left)) > 1}
            if not goes_on[role]:
                yield f"Too few {role} are outside the rack {rack!r}, so its loss {effect}."


def nodes_here(config: ClusterConfig, file: Path) -> list[Node]:
    """A role's file can start only the nodes that it has keys for. A coordinator's has all, so its name tells."""
    keys = config.keys
    nodes = [node for node in config.nodes if not keys or (node.role, node.host) == (keys.role, keys.host)]
    if not keys and file.name == "coordinator.toml":
        nodes = config.coordinators
    return [node for node in nodes if (keys and node.listen) or any(map(_is_ours, _addresses(node.host)))]


def obstacles(config: ClusterConfig, here: list[Node]) -> Iterator[str]:
    """What would stop the nodes of this machine, run as this user."""
    authority, users = authorities(config), dict[str, str]()
    for node in here:
        if (first := users.setdefault(real := os.path.realpath(node.data_dir), node.name)) != node.name:
            yield f"{real} is the data_dir of both {first} and {node.name}. Give each its own."
        if len({each.host for each in config.nodes}) > 1 and _only_here(node.host):
            yield f"host {node.host!r} is loopback on this machine, so others cannot reach it. Mend /etc/hosts."
        folder = Path(node.data_dir).absolute()
        nearest = next(path for path in (folder, *folder.parents) if os.access(path, os.F_OK))
        if not _is_writable_folder(nearest):
            yield f"The data_dir of {node.name} cannot be used: {nearest} is not a folder that this user may write."
        elif reason := why_not_private(folder):
            yield f"The data_dir of {node.name} cannot be used: {reason}"
        elif node.role == "store" and (denied := next(_denied_scan_files(folder), None)):
            yield f"{node.name} may not read and write {denied}. Give this user all of {folder}, with chown -R."
        if authority and node.uses_tls and (fault := _certificate_fault(config, node, authority)):
            yield fault
    if config.uses_etcd and any(node in config.ledgers for node in here) and not shutil.which("etcd"):
        yield "Three ledgers need etcd on PATH. On Debian or Ubuntu: apt-get install etcd-server"
    archives = any(store in here for store in config.membership.values() if store.zone == "tier")
    if config.s3_access and archives:
        try:
            (archive := open_archive(config)).is_empty("0/")
            with contextlib.suppress(FileNotFoundError):
                archive.get_range("0", 1, 0)  # Ranges have a client of their own.
        except OSError as error:
            yield f"The archive {config.archive_dir} cannot be used: {error.strerror}."
    elif config.archive_dir and archives and not _is_writable_folder(Path(config.archive_dir)):
        yield f"archive_dir {config.archive_dir} is not a folder that this user may write. Is it mounted?"


def _denied_scan_files(data_dir: Path) -> Iterator[Path]:
    """Such as those that root has restored. Files of single blobs are left out, since there may be millions."""
    folders = [blobs := data_dir / "blobs"]
    with contextlib.suppress(OSError):
        folders += [folder for folder in blobs.iterdir() if re.fullmatch(SCAN_ID_PATTERN, folder.name)]
    for folder in folders:
        for path in (folder, folder / PACK_FILE, folder / INDEX_FILE):
            if os.access(path, os.F_OK) and not os.access(path, os.R_OK | os.W_OK):
                yield path


def _certificate_fault(config: ClusterConfig, node: Node, authority: str) -> str | None:
    """Shakes hands in memory, as a caller would over the network."""
    try:
        context = showing(node, keys_of(config, node))
        for host in (node.host, *config.aliases(node)):
            there, back = ssl.MemoryBIO(), ssl.MemoryBIO()
            caller = trusting(authority).wrap_bio(back, there, server_hostname=host)
            for end in (caller, context.wrap_bio(there, back, server_side=True), caller):
                with contextlib.suppress(ssl.SSLWantReadError):
                    end.do_handshake()
    except Problem as problem:
        return problem.detail
    except ssl.SSLCertVerificationError as error:
        return f"Callers would refuse the certificate of {node.name}: {error.verify_message}"
    return None


def _addresses(host: str) -> list[str]:
    try:
        return [str(found[4][0]) for found in socket.getaddrinfo(host, None, type=socket.SOCK_STREAM)]
    except OSError:
        return []


def _only_here(host: str) -> bool:
    """Debian maps a machine's own name to 127.0.1.1."""
    return not is_loopback(host) and all(map(is_loopback, _addresses(host)))


def _is_ours(address: str) -> bool:
    ours = (each.address for addresses in psutil.net_if_addrs().values() for each in addresses)
    return is_loopback(address) or address in ours


def _is_writable_folder(path: Path) -> bool:
    return os.access(path, os.W_OK | os.X_OK) and is_dir(path)
