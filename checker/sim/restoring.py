"""What users were told is the same after a takeover, a rebuild, and a restore with a rebuild.

Rival senders share pixels with the right one, stores keep few receipts, and the ledger comes back under a wrong clock.
The senders do not wait for the rebuild.
"""

import asyncio
import contextlib
import random
from collections.abc import AsyncIterator, Awaitable, Callable
from typing import Any
from unittest import mock

import aiohttp
import msgspec

from checker.history import History
from checker.lab.layout import Layout
from checker.sim.kernel import kernel
from checker.sim.ledger import Contents
from checker.sim.rebuilding import back_up, lose_the_ledger
from checker.sim.rig import Rig
from slicefarm.model.acquisitions import prefix_of

_PROJECTIONS, _FRAME_BYTES, _RECEIPTS = 24, 2 * 16 * 2, 48
_SLOTS = ["flats/0", *(f"projections/{index}" for index in range(_PROJECTIONS))]
_PLAIN = {"rows": 2, "columns": 16, "center": 7.5, "flats": 1, "darks": 0}
_SCAN = _PLAIN | {"angles_deg": [7.5 * index for index in range(_PROJECTIONS)]}
_SERIES = _PLAIN | {"angle_start_deg": 0, "angle_step_deg": 15, "max_projections": 48, "window": 12}
_LASTING = "name", "acquisition", "saved_frames", "projections", "accepted_at", "center"


class _Caller:
    def __init__(self, rig: Rig, http: aiohttp.ClientSession, rng: random.Random) -> None:
        self._rig, self._http, self.rng = rig, http, rng
        self.stores = [it.url for it in rig.config.stores]

    async def once(self, method: str, url: str, **options: Any) -> tuple[int, bytes]:
        with contextlib.suppress(aiohttp.ClientError, TimeoutError):
            async with asyncio.timeout(30), self._http.request(method, url, **options) as reply:
                return reply.status, await reply.read()
        return 503, b""

    async def ask(self, method: str, path: str, **options: Any) -> tuple[int, bytes]:
        while True:
            url = f"{self.rng.choice(self._rig.access.endpoints)}/v1/{path}"
            if (reply := await self.once(method, url, **options))[0] not in (429, 503):
                return reply
            await asyncio.sleep(0.2)


class _Story:
    """One scan, its senders, and what they were told."""

    def __init__(self, caller: _Caller, name: str) -> None:
        self._caller, self._rng, self.path = caller, caller.rng, f"scans/{name}"
        self._settings = self._rng.choice([_SCAN, _SERIES])
        self._pixels = {slot: self._made_up(0x40 if slot == "flats/0" else 0x20) for slot in _SLOTS}
        self._own, self._others = "first", ["retake"]
        self._saved: set[str] = set()
        self._ending, self._is_finished = "", False

    def _made_up(self, level: int) -> bytes:
        return b"".join(bytes([self._rng.randrange(256), level]) for _ in range(_FRAME_BYTES // 2))

    async def _put(self, acquisition: str | None, slot: str, pixels: bytes) -> int:
        url = self._rng.choice(self._caller.stores) + (prefix_of(acquisition) if acquisition else "")
        status, _ = await self._caller.once("PUT", f"{url}/v1/{self.path}/{slot}", data=pixels)
        if status in (200, 201):
            self._saved.add(slot)
            if pixels != self._pixels[slot]:
                kernel.fail(f"{self.path} has taken {slot} from {acquisition}.")
        return status

    def _unsaved(self, count: int) -> list[str]:
        """The last is kept back, so that the scan goes on."""
        return [slot for slot in _SLOTS[:-1] if slot not in self._saved][:count]

    async def _send_all(self, slots: list[str]) -> None:
        for slot in slots:
            while (status := await self._put(self._own, slot, self._pixels[slot])) == 503:
                await asyncio.sleep(0.2)
            if status not in (200, 201):
                kernel.fail(f"{self.path} gives {status} for its own {slot}.")

    async def open(self) -> None:
        assert (await self._caller.ask("PUT", self.path, json=self._settings))[0] == 201

    async def begin(self) -> None:
        """A rival that begins with the same flat may be a moment too late."""
        names = [self._own, *self._others]
        await asyncio.gather(*(self._put(name, _SLOTS[0], self._pixels[_SLOTS[0]]) for name in names))
        await self._send_all(_SLOTS[:1])
        while not (bound := msgspec.json.decode((await self._caller.ask("GET", self.path))[1])["acquisition"]):
            await asyncio.sleep(0.2)
        self._own, self._others = bound, [name for name in names if name != bound]

    async def send(self) -> None:
        for slot in self._unsaved(self._rng.randint(1, 4)):
            await self._put(self._own, slot, self._pixels[slot])

    async def send_unnamed(self) -> None:
        for slot in self._unsaved(2):
            await self._put(None, slot, self._pixels[slot])

    async def send_twice(self) -> None:
        """The same pixels under a wrong name and the right one, in either order."""
        names = self._rng.sample([self._own, self._rng.choice(self._others)], 2)
        for slot, name in [(slot, name) for slot in self._unsaved(2) for name in names]:
            await self._put(name, slot, self._pixels[slot])

    async def retake(self) -> None:
        await self._put(self._rng.choice(self._others), self._rng.choice(_SLOTS[1:]), self._made_up(0x21))

    async def hand_over(self) -> None:
        asked = {"bound": self._own, "acquisition": "heir", "saved_frames": len(self._saved)}
        status, body = await self._caller.ask("POST", f"{self.path}/handover", json=asked)
        if status == 200:
            self._own, self._others = msgspec.json.decode(body)["acquisition"], [*self._others, self._own]

    async def finish(self) -> None:
        if self._settings is _SERIES and not self._ending:
            await self._caller.ask("POST", f"{self.path}/finish", json={"projections": _PROJECTIONS})
            self._is_finished = True

    async def complete(self) -> None:
        if not self._ending:
            await self.finish()
            await self._send_all([slot for slot in _SLOTS if slot not in self._saved])
            state = msgspec.json.decode((await self._caller.ask("GET", f"{self.path}?wait=25"))[1])["state"]
            if state != (ending := "complete"):
                kernel.fail(f"{self.path} is {state}.")
            self._ending = ending

    async def cancel(self) -> None:
        if not self._ending and (await self._caller.ask("POST", f"{self.path}/cancel"))[0] == 200:
            self._ending = "cancelled"

    async def delete(self) -> None:
        await self._caller.ask("DELETE", self.path)
        self._ending = "deleted"

    def next_step(self) -> Callable[[], Awaitable[None]]:
        usual = [self.send, self.send, self.send_unnamed, self.send_twice, self.retake, self.hand_over]
        rare = [self.finish, self.complete, self.cancel, self.delete]
        return self._rng.choice(rare if self._rng.random() < 0.08 else usual)

    async def keep_pestering(self) -> None:
        """As senders do that know of no restore."""
        while True:
            await asyncio.sleep(self._rng.expovariate(10))
            await self.retake()

    async def told(self) -> dict[str, Any]:
        await asyncio.sleep(2)  # A status may trail the frames.
        code, body = await self._caller.ask("GET", self.path)
        if code != 200:
            return {"status": code}
        status = msgspec.json.decode(body)
        told = {key: status.get(key) for key in _LASTING if key != "projections" or self._is_finished}
        told["recipe"] = msgspec.json.decode((await self._caller.ask("GET", f"{self.path}/recipe"))[1])
        told["recipe"].pop("report", None)  # That of a running scan goes on growing.
        parts = [*_SLOTS]
        if self._ending:
            told["state"] = status["state"]
        if self._ending == "complete":
            volumes = ["volumes/0/", "volumes/1/"] if self._settings is _SERIES else [""]
            parts += ["report", *(volume + part for volume in volumes for part in ("publications", "slices/1"))]
        for part in parts:
            code, body = await self._caller.ask("GET", f"{self.path}/{part}")
            told[part] = body if code == 200 else None
        if lost := sorted(slot for slot in self._saved if told[slot] != self._pixels[slot]):
            kernel.fail(f"{self.path} has lost {len(lost)} acknowledged frames, such as {lost[0]}.")
        return told


async def run() -> None:
    rng = kernel.chance("restoring")
    rig = Rig(Layout(workers=1, stall_after_s=rng.choice([3, 300])))
    async with _running(rig) as http, asyncio.timeout(150):
        caller, backup = _Caller(rig, http, rng), None
        stories = [_Story(caller, f"g/{number}") for number in range(rng.randint(1, 3))]
        steps: list[Callable[[], Awaitable[None]]] = [step for story in stories for step in (story.open, story.begin)]
        later = [rng.choice(stories).next_step() for _ in range(rng.randint(2, 12) * len(stories))]
        for _ in range(rng.randint(0, 2)):
            later.insert(rng.randrange(len(later)), lambda: _restart_stores(rig))
        backup_at = rng.randrange(len(steps := steps + later))
        for number, step in enumerate(steps):
            backup = await back_up(rig, 0) if number == backup_at else backup
            kernel.note(getattr(step, "__qualname__", ""))
            await step()
        if rng.random() < 0.7:
            await _push_out_the_receipts(caller)
        before = await asyncio.gather(*(story.told() for story in stories))
        pesterers = asyncio.gather(*(story.keep_pestering() for story in stories if rng.random() < 0.7))
        await _come_back(rig, rng.choice([None, backup, backup]), rng)
        pesterers.cancel()
        await asyncio.gather(pesterers, return_exceptions=True)
        for story, told in zip(stories, before, strict=True):
            now = await story.told()
            for key in [key for key in told | now if told.get(key) != now.get(key)][:1]:
                kernel.fail(f"{story.path} had {key} = {told.get(key)}, and now has {now.get(key)}.")
            await story.complete()


@contextlib.asynccontextmanager
async def _running(rig: Rig) -> AsyncIterator[aiohttp.ClientSession]:
    headers = {"Authorization": f"Bearer {rig.access.token}"}
    with (
        mock.patch("slicefarm.store.saving.receipts._FILE_BYTES", 8 * _RECEIPTS),
        mock.patch("slicefarm.coordinator.upkeep.declarer.LEAST_KEPT_RECEIPTS", _RECEIPTS, create=True),
    ):
        async with rig.running(History()), aiohttp.ClientSession(headers=headers) as http:
            yield http


async def _restart_stores(rig: Rig) -> None:
    """They then know no scan's acquisition."""
    for store in rig.role("store"):
        await rig.stop(store.name)
        rig.start(store.name)
        await asyncio.sleep(2)
        await rig.ready()


async def _push_out_the_receipts(caller: _Caller) -> None:
    await caller.ask("PUT", "scans/g/busy", json=_SCAN)
    for _ in range(4 * _RECEIPTS):
        await caller.once(
            "PUT", f"{caller.rng.choice(caller.stores)}/v1/scans/g/busy/flats/0", data=bytes(_FRAME_BYTES)
        )
        await asyncio.sleep(0.05)
    await caller.ask("DELETE", "scans/g/busy")


async def _come_back(rig: Rig, backup: Contents | None, rng: random.Random) -> None:
    if rng.random() < 0.75:
        offset_s = rng.choice([0, -3600, 3600])
        for member in rig.role("ledger"):
            rig.machines[member.machine].wall_offset_s += offset_s
        lose_the_ledger(rig, backup, has_power=rng.random() < 0.5)
    else:
        kernel.note("FAULT The coordinators are killed.")
        for coordinator in rig.role("coordinator"):
            rig.kill(coordinator.name)
    rig.start()
    await rig.ready()
    await asyncio.sleep(rng.choice([0, 2, 8]))
    async with rig.client() as operator:
        if (rebuilt := await operator.rebuild()).renamed or {*rebuilt.left} - {*getattr(rebuilt, "doubted", ())}:
            kernel.fail(f"The rebuild is not whole: {rebuilt}")
