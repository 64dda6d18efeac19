"""A client's calls for operators: health, members, upgrades and tokens."""

import datetime
import secrets
from urllib.parse import quote

from slicefarm.access.tokens import TRUST_S, IssuedToken, Scope, TokenList, TokenRecord, TokenRequest
from slicefarm.client.calling import Calling, as_json
from slicefarm.model.accounts import Expiring, UsageByGroup
from slicefarm.model.api import (
    ClusterStatus,
)
from slicefarm.model.changes import Members, Nodes
from slicefarm.model.labels import Rebuilt
from slicefarm.model.scan import scan_name
from slicefarm.model.versions import Versions


class Operating(Calling):
    async def begin_archive(self, redundant: bool = False) -> ClusterStatus:
        """Says that the folder at `archive_dir` is the archive, and no mount point that lacks its mount.

        One local file system is refused unless it is `redundant`, so that it outlasts the loss of a disk.
        """
        return await self._ask(ClusterStatus, "PUT", "/v1/cluster/archive" + "?redundant=true" * redundant)

    async def confirm_deletions(self) -> ClusterStatus:
        """Says that the scans which health lists under `unconfirmed_deletions` were truly deleted."""
        return await self._ask(ClusterStatus, "POST", "/v1/cluster/confirm-deletions")

    async def usage(self, since: datetime.date | None = None) -> UsageByGroup:
        """Of each group that the token reaches, from that day on in UTC."""
        return await self._ask(UsageByGroup, "GET", "/v1/usage" + (f"?since={since:%Y-%m-%d}" if since else ""))

    async def expiring(self, after_s: float | None = None) -> Expiring:
        """The scans that a `delete_after_s` of this, or the cluster's own, would take now. It deletes nothing."""
        return await self._ask(Expiring, "GET", "/v1/expiring" + ("" if after_s is None else f"?after_s={after_s:f}"))

    async def drain(self, node: str, draining: bool = True) -> ClusterStatus:
        """Empties a worker or a store so that it can be stopped, or with False puts it back in use."""
        path = f"/v1/cluster/draining/{quote(node, safe='')}"
        return await self._ask(ClusterStatus, "PUT" if draining else "DELETE", path)

    async def rebuild(self) -> Rebuilt:
        """Brings the ended scans on the stores and in the archive back into a ledger that is new or restored."""
        while not (progress := await self._ask(Rebuilt, "POST", "/v1/cluster/rebuild")).done:
            pass
        return progress

    async def members(self) -> Members:
        """The cluster's ledger members, coordinators and stores."""
        return await self._ask(Members, "GET", "/v1/cluster/members")

    async def join(self, nodes: Nodes) -> Members:
        """Adds stores and coordinators, or gives members another address or rack."""
        return await self._ask(Members, "POST", "/v1/cluster/members", data=as_json(nodes))

    async def leave(self, node: str) -> Members:
        """Removes a coordinator, or a store that is drained."""
        return await self._ask(Members, "DELETE", f"/v1/cluster/members/{quote(node, safe='')}")

    async def retire(self, workers: list[str]) -> ClusterStatus:
        """Stops missing workers that are gone for good."""
        return await self._ask(ClusterStatus, "POST", "/v1/cluster/retire", data=as_json({"workers": workers}))

    async def versions(self) -> Versions:
        """The cluster version, and the release that each node runs."""
        return await self._ask(Versions, "GET", "/v1/cluster/versions")

    async def finalize(self) -> Versions:
        """Ends an upgrade. New formats are written from now on, and no node can go back to the earlier release."""
        return await self._ask(Versions, "POST", "/v1/cluster/finalize")

    async def cluster(self) -> ClusterStatus:
        return await self._ask(ClusterStatus, "GET", "/v1/cluster")

    async def issue_token(
        self, group: str, label: str = "", scope: Scope = "full", expires_s: float | None = None
    ) -> IssuedToken:
        """The id is chosen here, so that a repeat after silence cannot make a second token."""
        path = f"{_tokens_path(group)}/{secrets.token_hex(5)}"
        return await self._ask(IssuedToken, "PUT", path, data=as_json(TokenRequest(label, scope, expires_s)))

    async def tokens(self, group: str | None = None) -> list[TokenRecord]:
        return (await self._ask(TokenList, "GET", "/v1/tokens" if group is None else _tokens_path(group))).tokens

    async def revoke_token(self, group: str, token_id: str) -> None:
        """Returns once no node accepts the token, or a link that was made for it."""
        await self._endpoints.ask("DELETE", f"{_tokens_path(group)}/{quote(token_id, safe='')}", TRUST_S)


def _tokens_path(group: str) -> str:
    scan_name(group, "any")
    return f"/v1/tokens/{quote(group)}"
