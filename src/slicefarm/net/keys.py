"""Giving each role the keys for its job and no others."""

from collections.abc import Collection
from typing import Literal, get_args

import msgspec

from slicefarm.model.config import ClusterConfig
from slicefarm.model.credentials import Credentials, Keys, fingerprint
from slicefarm.model.errors import invalid
from slicefarm.model.nodes import LedgerNode, Node
from slicefarm.model.roles import Role


def for_role(config: ClusterConfig, role: Role, host: str = "") -> ClusterConfig:
    """The configuration for this role on this host. Only a coordinator's keeps the secret, since it makes tokens."""
    if keys := config.keys:
        if (keys.role, keys.host) != (role, host):
            raise invalid(
                f"This configuration is for {_whose(keys.role, keys.host)}, and not for {_whose(role, host)}. "
                "`slicefarm roles` writes a file for each."
            )
        return config
    if role == "coordinator":
        return config
    return msgspec.structs.replace(
        config, secret="", next_secret="", previous_secret="", keys=_issued(config, role, host)
    )


def keys_of(config: ClusterConfig, node: Node) -> Keys:
    return config.keys or _issued(config, node.role, node.host)


def server_keys(
    credentials: Credentials,
    role: Role,
    host: str,
    certified_hosts: Collection[str] = (),
    others: Collection[Credentials] = (),
) -> Keys:
    """For nodes that listen. They get a certificate only if there are hosts for it to name.

    They show what `credentials` gives, and also accept what the `others` give.
    """
    accepted = [credentials, *others]
    callers: dict[str, Role | Literal["operator"]] = {
        fingerprint(each.of(caller).token_for(role, host)): caller for each in accepted for caller in get_args(Role)
    }
    keys = Keys(role=role, host=host, role_key=credentials.of(role).text, callers=callers)
    if role != "ledger":
        callers.update({fingerprint(each.operator_token): "operator" for each in accepted})
        other_link_keys = [each.links.text for each in others]
        keys = msgspec.structs.replace(keys, link_key=credentials.links.text, other_link_keys=other_link_keys)
    if certified_hosts:
        from slicefarm.net.certificates import node_pem

        keys = msgspec.structs.replace(keys, identity=node_pem(credentials, role, certified_hosts).decode())
    return keys


def _issued(config: ClusterConfig, role: Role, host: str) -> Keys:
    credentials = Credentials(config.secret)
    if role == "worker":
        keys = Keys(role=role, role_key=credentials.of(role).text)
    else:
        here = [node for node in config.nodes if (node.role, node.host) == (role, host) and _is_certified(node)]
        hosts = [name for node in here for name in (host, *config.aliases(node))]
        others = [each for each in config.credentials if each.text != config.secret]
        keys = server_keys(credentials, role, host, hosts, others)
    if keys.identity or config.uses_tls:
        from slicefarm.net.certificates import authority_pem  # Plain clusters start sooner without it.

        keys = msgspec.structs.replace(keys, authority=authority_pem(*config.credentials).decode())
    return keys


def _is_certified(node: Node) -> bool:
    """etcd's members always show the cluster's own certificates to each other."""
    return (node.uses_tls and not node.certificate) or (isinstance(node, LedgerNode) and node.peer_port is not None)


def _whose(role: Role, host: str) -> str:
    return f"a {role} on {host}" if host else f"a {role}"
