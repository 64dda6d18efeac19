"""Runs a coordinator: it stands by, leads for a term, and stands by again. It listens all the while."""

import asyncio
import functools
import logging
import time
import zlib
from pathlib import Path

import aiohttp
import msgspec
from aiohttp import web
from aiohttp.typedefs import Handler

from slicefarm import engine
from slicefarm import web as web_page
from slicefarm.access.door import serving_clients
from slicefarm.blobs.client import Stores
from slicefarm.coordinator.api import internal, looking, openapi, public
from slicefarm.coordinator.api.metrics import ClusterFigures
from slicefarm.coordinator.api.reading import RESTS_ON
from slicefarm.coordinator.api.requests import TermHandler, wait_s
from slicefarm.coordinator.appeals import Appellant
from slicefarm.coordinator.core.farm import Farm
from slicefarm.coordinator.forwarding import STANDBY_PATH, Forwarder, serve_standby
from slicefarm.coordinator.leadership import SILENCE_S, DeposedError, Fence, Standby
from slicefarm.coordinator.loading import Loader
from slicefarm.coordinator.prober import Prober
from slicefarm.coordinator.pulse import Pulse
from slicefarm.coordinator.roll_call import RollCaller
from slicefarm.coordinator.term import IsolatedError, Term
from slicefarm.coordinator.thread_timer import keep_timing_the_thread
from slicefarm.coordinator.upkeep.callbacks import keep_asking_for_archive, keep_calling_back
from slicefarm.coordinator.upkeep.caretaker import Caretaker
from slicefarm.coordinator.upkeep.clearing import keep_clearing
from slicefarm.coordinator.upkeep.declarer import keep_listing_winners
from slicefarm.coordinator.upkeep.holding import keep_to_the_epoch
from slicefarm.coordinator.upkeep.publications import keep_saving_unlisted
from slicefarm.coordinator.upkeep.revocations import note_revoked
from slicefarm.ledger.client import Ledger, open_ledger
from slicefarm.ledger.formats import claim_folder
from slicefarm.ledger.joining import join, keep_recorded, keep_stamped
from slicefarm.ledger.trials import Trials
from slicefarm.model.config import ClusterConfig, node_named
from slicefarm.model.engines import version_at
from slicefarm.model.errors import Problem, unavailable
from slicefarm.model.nodes import Node
from slicefarm.model.roles import GREETING, Role, require_call
from slicefarm.model.versions import APPEALS
from slicefarm.net.bodies import MAX_JSON_BYTES, Bodies
from slicefarm.net.calls import handshake_of, node_session, pool_of
from slicefarm.net.cores import Stopwatch
from slicefarm.net.following import keep_one_for_each, keep_up_with
from slicefarm.net.loops import run_together, wait_until_set
from slicefarm.net.rpc import RPC_PATH, Audience, serve_rpc
from slicefarm.net.server import ROLE, decode, health_route
from slicefarm.net.turns import Turns

log = logging.getLogger(__name__)

_LOADING_WAIT_S = 1.0
_MANY_STORES, _DIALS = 16, 4


async def run_coordinator(config: ClusterConfig, name: str) -> None:
    node = node_named(config.coordinators, name)
    with claim_folder(Path(node.data_dir)):
        await _run(config, node)


async def _run(config: ClusterConfig, node: Node) -> None:
    async with node_session(config) as session, open_ledger(config, node) as ledger:
        coordinator = _Coordinator(config, node.name, session, ledger)
        routes, inner = coordinator.routes(), (coordinator.turns, Bodies())
        handshake, note = handshake_of(session), functools.partial(note_revoked, Stores(session, config, "tier"))

        async def take_part() -> None:
            await join(ledger, handshake, Path(node.data_dir), is_coordinator=True)
            await keep_stamped(Path(node.data_dir), handshake)

        async with serving_clients(
            config, node, ledger, routes, MAX_JSON_BYTES, coordinator.figures, handshake, note, inner
        ):
            await run_together(
                take_part(),
                coordinator.run(),
                coordinator.forwarder.keep_following(),
                coordinator.keep_calling(),
                coordinator.keep_appealing(),
                coordinator.trials.run(),
                Pulse(config, lambda: coordinator.fence).run(),
            )


class _Coordinator:
    def __init__(self, config: ClusterConfig, name: str, session: aiohttp.ClientSession, ledger: Ledger) -> None:
        self._config, self._name, self._session, self._ledger = config, name, session, ledger
        self._engines = engine.fingerprints()
        self._loader = Loader(ledger)
        self._standby = Standby(ledger, name, self._loader, node_named(config.coordinators, name).url)
        self.turns, self.forwarder = Turns(), Forwarder(config, session, self._standby)
        self.trials = Trials(
            config,
            name,
            lambda: config.membership.coordinators,
            self._require_able,
            take_over_from=self._standby.relieve,
        )
        ledger.watching = self.trials.expecting_answer
        self._roll_caller = RollCaller(
            *(config, name, session, lambda: self._standby.heard_at, self._is_prepared, lambda: ledger.disk_hangs),
            lags=lambda: self.trials.lags,
        )
        self._appellant, self._audience = Appellant(name, ledger), Audience()
        self.fence: Fence | None = None
        """From the moment that it has won, while the term begins only once the catalog is loaded."""
        self._term: Term | None = None
        self._not_loading = asyncio.Event()
        self._not_loading.set()
        self.figures = ClusterFigures(name, lambda: self._term)

    def routes(self) -> list[web.RouteDef]:
        return [
            *(web.route(method, path, self._public(handler)) for method, path, handler in public.ROUTES),
            *looking.Looking(self._config, self._session, self._public(looking.give_guide)).routes(),
            web.get(RPC_PATH, self._serve_node),
            web.get(STANDBY_PATH + RPC_PATH, functools.partial(serve_standby, self._config, self._name, self.turns)),
            self._roll_caller.route(),
            self.trials.route(),
            health_route(lambda: self._term.fence.probably_leads if self._term else self._roll_caller.is_able()),
            *web_page.routes(self._config),
            *openapi.routes(self._config),
        ]

    async def run(self) -> None:
        hold_back_s = 0.0
        while True:
            reading_ahead = asyncio.create_task(self._loader.keep_reading_settings(self._config.membership))
            try:
                fence = self.fence = await self._standby.win(
                    hold_back_s, self._is_a_member, self._is_prepared, self._is_outrun
                )
            finally:
                reading_ahead.cancel()
            log.info("Leading, in term %s.", fence.term, extra={"event": "leading", "term": fence.term})
            try:
                await self._lead(fence)
            except (DeposedError, Problem) as reason:
                log.warning("Standing by: %s", reason, extra={"event": "standing_by"})
                hold_back_s = 2 * SILENCE_S if isinstance(reason, IsolatedError) else 0.1
                if isinstance(reason, IsolatedError) and reason.successor:
                    self._appellant.gave_way()
                    await fence.hand_over(reason.successor)
            self.fence = None

    def _is_a_member(self) -> bool:
        return any(node.name == self._name for node in self._config.membership.coordinators)

    def _is_prepared(self) -> bool:
        return self._loader.has_read_ahead

    def _is_outrun(self) -> bool:
        """So lately that its rival still runs."""
        return time.monotonic() < self.trials.outrun_at + SILENCE_S

    async def keep_calling(self) -> None:
        await self._roll_caller.keep_calling(lambda: self._term.farm if self._term else None)

    async def keep_appealing(self) -> None:
        def is_sound() -> bool:
            is_in_touch = time.monotonic() - self._standby.heard_at < SILENCE_S and not self.trials.is_outrun
            return is_in_touch and self._could_take_over()

        await self._appellant.keep_appealing(is_sound)

    def _could_take_over(self) -> bool:
        is_fit = self._is_a_member() and self._is_prepared() and self._roll_caller.is_able()
        return is_fit and not self.fence and handshake_of(self._session).version >= APPEALS

    def _require_able(self) -> None:
        if not (self.fence or (self._could_take_over() and not self._appellant.is_resting)):
            raise unavailable("This coordinator cannot lead just now.")

    async def _lead(self, fence: Fence) -> None:
        self._not_loading.clear()
        try:
            catalog = await self._loader.finish(fence)
        finally:
            self._not_loading.set()
        log.info("Serving, with %d active scans.", len(catalog.open))
        farm, stores = (
            Farm(self._config, catalog, self._engines[version_at(handshake_of(self._session).version)], fence.term),
            Stores(self._session, self._config, "tier"),
        )
        term = Term(farm, fence, self._ledger, stores, self._loader.began_at)
        # A new leader has a dozen questions for each store, and no connections.
        pool_of(self._session).dialling = asyncio.Semaphore(_DIALS) if len(farm.fleet.stores) > _MANY_STORES else None
        caretaker = Caretaker(term)
        farm.version_reached(handshake_of(self._session).version)
        farm.roll_called(self._roll_caller.latest)
        self._term, members = term, farm.fleet.members
        if farm.fleet.leaders_summon:
            self._audience.summon()

        def archiving() -> list[str]:
            return members.in_zone("tier") if self._config.archive_dir else []

        def use_version(version: int) -> None:
            farm.version_reached(version)
            farm.staffing.engine = self._engines[version_at(version)]

        async def resign_if_gone() -> None:
            if not self._is_a_member():
                await term.settle()
                raise DeposedError("it has left the cluster")

        async def give_way_if_outrun() -> None:
            rival = await self.trials.next_verdict()
            raise IsolatedError(f"its network is far slower than that of {rival}", rival)

        try:
            await run_together(
                term.keep_writing(),
                term.keep_time(),
                keep_timing_the_thread(term),
                term.series.run(),
                term.keep_looking_for_frames(),
                term.keep_waking_stalled_scans(),
                term.keep_looking_at_stalled_scans(),
                term.keep_looking_up_kept_scans(),
                caretaker.run(),
                keep_clearing(term),
                keep_to_the_epoch(term),
                keep_listing_winners(term),
                keep_saving_unlisted(term),
                keep_recorded(self._ledger, handshake_of(self._session), use_version),
                keep_one_for_each(members, members.keys, functools.partial(keep_calling_back, farm, stores)),
                keep_one_for_each(members, archiving, functools.partial(keep_asking_for_archive, farm, stores)),
                keep_up_with(members, resign_if_gone),
                give_way_if_outrun(),
                Prober(term, stores).keep_probing(),
            )
        finally:
            self._term = None
            term.end()

    def _public(self, handler: TermHandler) -> Handler:
        """The one place that honours durability: no answer, not even a refusal, leaves before it is settled."""

        async def handle(request: web.Request) -> web.Response:
            if not (term := self._term):
                try:
                    if self.trials.is_outrun:
                        raise unavailable("This coordinator's network is far slower than another's. Ask that one.")
                    return await self.forwarder.forward(request)
                except Problem as problem:
                    if problem.status != 503 or not (term := await self._own_term_for(request)):
                        raise
            elif len(self._config.membership.coordinators) > 1 and not term.fence.probably_leads:
                raise unavailable("This coordinator has probably lost the lead.")  # Waiting would cost a connection.
            try:
                response = await (making := Stopwatch()).timing(handler(term, request))
            except Problem as problem:
                if problem.status != 503:
                    await term.settle()
                raise
            term.accepting_s += making.total_s if response.status == 201 else 0
            if (
                RESTS_ON not in response
                or request.match_info.get("volume") == "latest"
                or not term.vouches_for(*response[RESTS_ON])
            ):
                await term.settle()
            return response

        async def explain(request: web.Request) -> web.Response:
            try:
                return await handle(request)
            except Problem as problem:
                is_about_cluster = problem.code == "unavailable" and request.path.startswith("/v1/cluster")
                if is_about_cluster and (obstacle := self._roll_caller.latest.obstacle(self._config)):
                    raise Problem(503, "unavailable", obstacle, {"stopped": True}) from problem
                raise

        return explain

    async def _own_term_for(self, request: web.Request) -> Term | None:
        """A read that met this coordinator's takeover stays here. Sent away, it would try the dead leader next."""
        if request.method != "GET" or wait_s(request):
            return None
        await wait_until_set(self._not_loading, _LOADING_WAIT_S)
        return self._term

    async def _serve_node(self, request: web.Request) -> web.StreamResponse:
        return await serve_rpc(request, functools.partial(self._answer_node, request[ROLE], object()), self._audience)

    async def _answer_node(self, caller: Role, connection: object, path: str, message: msgspec.Raw) -> object:
        require_call(caller, path)
        if path == GREETING:
            return self._config.membership.changes if self._is_prepared() and self._roll_caller.is_able() else None
        if self._term and not self._term.fence.probably_leads:
            await self._term.await_proof()
        if not (term := self._term) or not term.fence.probably_leads:
            self._appellant.callers.refused(caller, connection, zlib.crc32(message), time.monotonic())
            raise unavailable("This coordinator does not lead.")
        kind, hear = internal.CALLS[path]
        with term.promptness.answering(caller):
            if caller == "worker":
                await term.take_turn()
            return await term.for_scans.timing(hear(term, decode(message, kind)))
