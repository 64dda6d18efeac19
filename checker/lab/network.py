"""Gives each machine an address, and cuts links between machines."""

import os

from checker.lab.system import call

_DROPPED = {
    "trickle": "limit rate over 50 kbytes/second",
    "lossy": "numgen random mod 5 == 0",
    "mtu": "ip length > 1400",
}


class Loopback:
    """Every machine has the same address, which no other run uses. Links cannot be cut."""

    def __init__(self) -> None:
        self._address = "127.{}.{}.{}".format(*(os.getpid() + (1 << 22)).to_bytes(3))

    def address(self, machine: str) -> str:
        return self._address

    def enter(self, machine: str) -> list[str]:
        return []


class Bridge:
    """A network namespace for each machine, on one bridge. Use it only under `system.PRIVATE`.

    Clients sit on the bridge itself and reach every machine, so they can ask both sides of a partition.
    """

    def __init__(self, machines: list[str]) -> None:
        self._addresses = {machine: f"172.29.0.{index + 10}" for index, machine in enumerate(machines)}
        call("mkdir", "-p", "/run/netns")
        call("mount", "-t", "tmpfs", "netns", "/run/netns")
        hub = ["link add hub type bridge", "addr add 172.29.0.1/24 dev hub", "link set hub up"]
        for machine in machines:
            hub += [
                f"netns add {machine}",
                f"link add name {machine} type veth peer name eth0 netns {machine}",
                f"link set dev {machine} master hub up",
            ]
        call("ip", "-batch", "-", stdin="\n".join(hub))
        for machine, address in self._addresses.items():
            host = [f"addr add {address}/24 dev eth0", "link set eth0 up", "link set lo up"]
            call(*self.enter(machine), "ip", "-batch", "-", stdin="\n".join(host))

    def address(self, machine: str) -> str:
        return self._addresses[machine]

    def enter(self, machine: str) -> list[str]:
        return ["nsenter", f"--net=/run/netns/{machine}"]

    def cut(self, name: str, links: list[tuple[str, str]], kind: str = "") -> None:
        """Silently drops the packets on each (sender, receiver) link, or those that this kind of bad port does."""
        some = _DROPPED.get(kind, "")
        drops = "".join(f"ip saddr {self.address(a)} ip daddr {self.address(b)} {some} drop\n" for a, b in links)
        rules = f"table bridge {name} {{\nchain cut {{\ntype filter hook forward priority 0\n{drops}}}\n}}\n"
        call("nft", "-f", "-", stdin=rules)

    def mend(self, name: str) -> None:
        call("nft", "delete", "table", "bridge", name)
