"""Commands for tokens, certificates and the files of the roles."""

import asyncio
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import msgspec
import typer

from slicefarm.access.tokens import link_in
from slicefarm.cli.connecting import Scan, connected
from slicefarm.cli.durations import seconds_in
from slicefarm.cli.nodes import ConfigFile
from slicefarm.cli.reports import aligned, local_time, printable
from slicefarm.model.config import load_config
from slicefarm.model.credentials import Credentials
from slicefarm.model.errors import invalid
from slicefarm.model.paths import exists, is_dir, is_file
from slicefarm.net.keys import for_role

if TYPE_CHECKING:
    from slicefarm.access.tokens import Scope
    from slicefarm.client import AsyncClient

Group = Annotated[str, typer.Argument(metavar="GROUP", help="The first part of its scans' names.")]


@connected
async def token(
    client: "AsyncClient",
    group: Annotated[str | None, typer.Argument(metavar="GROUP", help="The first part of its scans' names.")] = None,
    read_only: Annotated[bool, typer.Option("--read-only", help="It can read scans, but change nothing.")] = False,
    metrics: Annotated[bool, typer.Option("--metrics", help="It reaches only /metrics, and needs no group.")] = False,
    expires: Annotated[str | None, typer.Option(metavar="TIME", help="It ends after this, such as 12h or 7d.")] = None,
    label: Annotated[str, typer.Option(help="Whom it is for, to be shown by `slicefarm tokens`.")] = "",
    out: Annotated[Path | None, typer.Option(metavar="FILE", help="Also write a cluster.json for the group.")] = None,
) -> None:
    """Print a new token that reaches this group's scans and no others."""
    if group is None and not metrics:
        raise invalid("Name the group, as in `slicefarm token g01`.")
    if out and exists(out):  # It could be the operator's own.
        raise invalid(f"{out} exists already. Remove it, or choose another name.")
    if out and not is_dir(out.parent):
        raise invalid(f"Cannot write {out}: there is no folder {out.parent}.")
    scope: Scope = "metrics" if metrics else "read" if read_only else "full"
    expires_s = None if expires is None else seconds_in(expires)
    issued = await client.issue_token("metrics" if group is None else group, label, scope, expires_s)
    typer.echo(issued.token)
    if out:
        access = msgspec.structs.replace(client.access, token=issued.token)
        _save(out, msgspec.json.format(msgspec.json.encode(access)) + b"\n")


@connected
async def tokens(
    client: "AsyncClient",
    group: Annotated[str | None, typer.Argument(metavar="[GROUP]", help="Default: every group.")] = None,
) -> None:
    """List the tokens that were issued, by id. The tokens themselves are kept nowhere."""
    rows = [["Group", "Id", "Issued", "Revoked", "Expires", "Scope", "Label"]]
    for each in await client.tokens(group):
        times = (local_time(at, "%F %R") or "-" for at in (each.issued_at, each.revoked_at, each.expires_at))
        rows.append([each.group, each.id, *times, each.scope, printable(each.label)])
    typer.echo("\n".join(aligned(rows)))


@connected
async def revoke(
    client: "AsyncClient",
    group: Group,
    ids: Annotated[
        list[str] | None, typer.Argument(metavar="[ID]...", help="As `slicefarm tokens` lists them, or URLs.")
    ] = None,
    every: Annotated[bool, typer.Option("--all", help="Revoke every token of the group.")] = False,
) -> None:
    """Revoke tokens, or the operator's links. Once this ends, no node accepts them. The group's scans stay."""
    if bool(ids) == every:
        raise invalid("Give either the ids of tokens, as `slicefarm tokens` lists them, or --all.")
    # Not every link of the operator's is listed, so its URL is taken too.
    links = {given: found for given in ids or () if (found := link_in(given, group))}
    if not (known := [each.id for each in await client.tokens(group)]) and not links:
        raise invalid(f"Group {group!r} has no tokens.")
    # A whole token is taken too, as when one has leaked: its id is the third of its four parts.
    chosen = [given.split(".")[2] if given.count(".") == 3 else given for given in ids or known if given not in links]
    if unknown := [each for each in chosen if each not in known]:
        raise invalid(f"Group {group!r} has no token {unknown[0]!r}, so none was revoked.")
    ending = [(group, each) for each in chosen] + [(each.group, each.id) for each in links.values()]
    await asyncio.gather(*(client.revoke_token(*each) for each in ending))
    typer.echo(f"Revoked, of group {group}: {', '.join(each for _, each in ending)}")


@connected
async def link(
    client: "AsyncClient",
    scan: Scan,
    expires: Annotated[str, typer.Option(metavar="TIME", help="It ends after this, such as 30m or 7d.")] = "24h",
    bits: Annotated[int, typer.Option(metavar="8|16|32", help="32 is float. Fewer bits travel sooner.")] = 32,
    grey_range: Annotated[
        tuple[float, float] | None, typer.Option(metavar="LOW HIGH", help="What the levels of 8 or 16 bits span.")
    ] = None,
) -> None:
    """Print a URL that opens this volume as OME-Zarr, in Neuroglancer, napari or zarr. It needs no token."""
    typer.echo(await client.link(scan, seconds_in(expires), bits, grey_range))


def certificates(
    config: ConfigFile,
    out: Annotated[Path, typer.Option(metavar="FILE", help="Gets the certificate.")] = Path("slicefarm-authority.pem"),
) -> None:
    """Write the certificate with which browsers and curl verify the cluster. Nodes make their own as they start."""
    from slicefarm.net.certificates import authority_pem
    from slicefarm.sources.output import require_replaceable

    cluster = load_config(config)
    hosts = sorted({host for node in cluster.nodes if node.uses_tls for host in (node.host, *cluster.aliases(node))})
    if not hosts:
        raise invalid(f"No node of {config} uses TLS: all are on loopback, or it says tls = false.")
    if exists(out) and out.samefile(config):
        raise invalid("--out names the configuration itself. Choose another name.")
    require_replaceable(out, b"-----BEGIN CERTIFICATE-----", "a certificate")
    if is_file(out) and b"PRIVATE KEY" in out.read_bytes():
        raise invalid(f"{out} holds a key, and was left as it is. Choose another name.")
    _save(out, authority_pem(*cluster.credentials, only_for=hosts))
    out.chmod(0o644)
    typer.echo(f"Wrote {out}, which holds no secret and vouches for {', '.join(hosts)}.")
    if cluster.authority:  # That vouches for any site, so nobody is to get it unawares.
        typer.echo(f"Nodes that show the facility's certificates need {cluster.authority}, which is not in it.")
        typer.echo(f"A browser must trust each. For curl and the like, join them: cat {out} {cluster.authority}")
    else:
        url = cluster.coordinators[0].url
        typer.echo(f"Import it into a browser as an authority, or use: curl --cacert {out} {url}")


def roles(config: ConfigFile, out: Annotated[Path, typer.Option(metavar="FOLDER", help="Gets the files.")]) -> None:
    """Write worker.toml, and HOST/ROLE.toml for the other nodes. Each has only the keys for its role's job."""
    cluster = load_config(config)
    Credentials(cluster.secret)  # Refuses a role's file.
    files = {out / node.host / f"{node.role}.toml": for_role(cluster, node.role, node.host) for node in cluster.nodes}
    files[out / "worker.toml"] = for_role(cluster, "worker")
    if any(exists(file) and file.samefile(config) for file in files):
        raise invalid(f"That would replace {config} itself. Choose another folder for --out.")
    for file, own in files.items():
        try:
            file.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
        except OSError as error:
            raise invalid(f"Cannot make the folder {file.parent}: {error.strerror}.") from error
        _save(file, msgspec.toml.encode(own))
        typer.echo(f"Wrote {file}{', which holds the secret' if own.secret else ''}.")


def _save(path: Path, content: bytes) -> None:
    from slicefarm.sources.output import write_private  # It brings numpy.

    write_private(path, content)
