import asyncio
import contextlib
import json
from types import SimpleNamespace

import pytest

from slicefarm.model.errors import Problem
from slicefarm.model.nodes import Node
from slicefarm.net.accepting import accepting
from slicefarm.net.convoys import Sharing
from slicefarm.net.front import Convoy, Front, Pieces, route
from slicefarm.net.metrics import Meter
from slicefarm.net.server import checks, unauthorized

CALLERS = 8


def sent(number, word, size, token="t", fields=""):
    head = f"PUT /frames/{number} HTTP/1.1\r\nAuthorization: {token}\r\n{fields}Content-Length: {size}\r\n\r\n"
    return (head + word.rjust(size)).encode()


async def answer(reader):
    head = await reader.readuntil(b"\r\n\r\n")
    body = await reader.readexactly(int(head.partition(b"Content-Length:")[2].split()[0]))
    return (status := int(head.split()[1])), json.loads(body) if status < 300 else None


@pytest.fixture(params=[10, 100_000, 400_000])
async def store(request, unused_tcp_port):
    """It saves the first word of each number. Its callers have each put one frame already."""

    async def guard(request, handler):
        if request.headers["Authorization"] not in store.tokens:
            raise unauthorized()
        response = await handler(request)
        if not store.tokens:
            raise unauthorized()
        return response

    async def save(request):
        store.requests.append(numbers := request.match_info["numbers"].split(","))
        store.headers = request.headers
        try:
            await store.has_turn.wait()
        except asyncio.CancelledError:
            store.cancelled += numbers
            raise
        body, statuses = await request.read_body(size * len(numbers)), []
        words = [bytes(each).decode().strip() for each in (body if isinstance(request, Convoy) else [body])]
        for number, word in zip(numbers, words, strict=True):
            statuses.append(200 if number in store.saved else 201)
            if word == "busy" or store.saved.setdefault(number, word) != word:
                raise Problem(503 if word == "busy" else 409, "no", "No.")
        bodies = [json.dumps(word).ljust(20).encode() for word in words]
        request.sharing = Sharing(size, is_exact="Content-Encoding" not in request.headers)
        return request.answer_each(statuses, bodies) if isinstance(request, Convoy) else Pieces(bodies, *statuses)

    async def put(*frames, token="t"):
        for (_, writer), frame in zip(store.streams, frames, strict=False):
            writer.write(sent(*frame, size, token))
        return [await answer(reader) for reader, _ in store.streams[: len(frames)]]

    size, node, meter = request.param, Node(name="n", port=unused_tcp_port, data_dir=""), Meter()
    store = SimpleNamespace(put=put, size=size, meter=meter, tokens={"t"}, saved={}, requests=[], cancelled=[])
    store.has_turn, store.address = asyncio.Event(), (node.host, node.port)
    store.has_turn.set()
    front = Front([route("PUT", "/frames/{numbers}", save)], [meter.measure, *checks(guard)])
    async with contextlib.aclosing(front):
        with accepting(node, lambda accepted: front.adopt(accepted, None)), contextlib.ExitStack() as stack:
            store.streams = [await asyncio.open_connection(node.host, node.port) for _ in range(CALLERS)]
            for _, writer in store.streams:
                stack.callback(writer.close)
            await put(*[(0, "zero")] * CALLERS)
            store.requests.clear()
            yield store


async def test_requests_are_handled_together_and_each_gets_its_own_answer(store):
    frames = [(number, f"w{number}") for number in range(1, CALLERS)]
    assert await store.put((0, "zero"), *frames) == [(200, "zero"), *((201, word) for _, word in frames)]
    assert len(store.requests) < CALLERS
    assert store.meter.totals["PUT /frames/{numbers}"].statuses == {200: CALLERS, 201: CALLERS}


@pytest.mark.parametrize("store", [10], indirect=True)
async def test_each_member_brings_its_own_size_and_angle(store):
    async def put(*numbers):
        for number, (_, writer) in zip(numbers, store.streams, strict=False):
            fields = f"slicefarm-angles: -{number}.5\r\nContent-Encoding: bslz4\r\n"
            writer.write(sent(number, "w" * number, number, fields=fields))
        return [await answer(reader) for reader, _ in store.streams[: len(numbers)]]

    await put(1)
    assert await put(2, 3, 4) == [(201, "ww"), (201, "www"), (201, "wwww")]
    assert len(store.requests) < 4 and store.headers["Slicefarm-Sizes"].split(",") == (numbers := store.requests[-1])
    assert store.headers["Slicefarm-Angles"].split(",") == [f"-{number}.5" for number in numbers]
    assert await put(5, 11) == [(201, "wwwww"), (422, None)]


async def test_a_body_is_asked_for_once_and_only_a_small_one_before_its_turn(store):
    reader, writer = store.streams[0]
    for turn, (word, status) in enumerate([("a", 201), ("a", 200), ("other", 409)]):
        request = sent(1, word, store.size, fields="Expect: 100-continue\r\n")
        writer.write(request[: -store.size])
        assert await reader.readuntil(b"\r\n\r\n") == b"HTTP/1.1 100 Continue\r\n\r\n"
        assert (len(store.requests) == turn) == (turn > 0 and store.size < 128_000)
        writer.write(request[-store.size :])
        assert (await answer(reader))[0] == status


@pytest.mark.parametrize("store", [10], indirect=True)
async def test_a_member_may_open_its_connection_and_have_it_closed(store):
    for number, token, status in (1, "t", 201), (2, "t", 201), (3, "u", 401):
        reader, writer = await asyncio.open_connection(*store.address)
        with contextlib.closing(writer):
            writer.write(sent(number, "a", store.size, token, "Connection: close\r\n"))
            assert (await answer(reader))[0] == status and await reader.read() == b""
    assert "Slicefarm-Sizes" in store.headers and "3" not in store.saved


async def test_one_bad_frame_costs_the_others_nothing(store):
    answers = await store.put((1, "a"), (0, "other"), (2, "b"))
    assert [word for _, word in answers] == ["a", None, "b"] and answers[1][0] == 409
    assert await store.put((3, "busy"), (4, "busy")) == [(503, None)] * 2
    assert await store.put((3, "c"), (4, "d")) == [(201, "c"), (201, "d")]


async def test_no_request_gets_in_on_an_earlier_or_another_token(store):
    assert await store.put((1, "a"), (2, "b"), token="u") == [(401, None)] * 2
    store.tokens.clear()
    assert await store.put((1, "a"), (2, "b")) == [(401, None)] * 2
    assert store.saved == {"0": "zero"}


@pytest.mark.parametrize("store", [10], indirect=True)
async def test_each_member_is_refused_if_the_token_ends_while_they_are_handled(store):
    store.has_turn.clear()
    putting = asyncio.create_task(store.put((1, "a"), (2, "b")))
    while sum(map(len, store.requests)) < 2:
        await asyncio.sleep(0.01)
    store.tokens.clear()
    store.has_turn.set()
    assert await putting == [(401, None)] * 2
    assert store.meter.totals["PUT /frames/{numbers}"].statuses[201] == 1


async def test_pipelined_requests_keep_their_bodies_and_their_order(store):
    reader, writer = store.streams[0]
    writer.write(b"".join(sent(*frame, store.size) for frame in [(1, "a"), (1, "other"), (2, "b"), (3, "c")]))
    assert [await answer(reader) for _ in range(4)] == [(201, "a"), (409, None), (201, "b"), (201, "c")]


@pytest.mark.parametrize("store", [10], indirect=True)
@pytest.mark.parametrize("leaving", [1, 2])
async def test_a_convoy_is_given_up_only_if_all_its_callers_leave(store, leaving):
    store.has_turn.clear()
    for number, (_, writer) in enumerate(store.streams[:2], 1):
        writer.write(sent(number, "a", store.size))
    while sum(map(len, store.requests)) < 2:
        await asyncio.sleep(0.01)
    for _, writer in store.streams[:leaving]:
        writer.close()
    await asyncio.sleep(0.1)
    store.has_turn.set()
    assert await answer(store.streams[1][0]) == (201, "a") if leaving == 1 else sorted(store.cancelled) == ["1", "2"]
