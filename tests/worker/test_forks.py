"""What a worker's forks keep of its memory."""

import asyncio
import contextlib
import multiprocessing
from concurrent.futures import ProcessPoolExecutor

import psutil

from slicefarm.blobs.heap import keep_freed_memory
from slicefarm.model.messages.workers import Usage, WorkerOrders
from slicefarm.worker import forks
from slicefarm.worker.computing import Computer
from tests.worker.workshop import Acquisition, Workshop, declared


def forks_bytes_during_sectors_and_then_whole_grids():
    forks._IDLE_S = 600  # As if the second scan followed at once, however slow this machine is.
    keep_freed_memory()

    async def held_during(settings):
        with Workshop(Acquisition(settings), cores=2) as shop:
            shop.computer = computer
            await shop.take(range(settings.frames - 1))
            maps = [each for fork in own for each in psutil.Process(fork.pid).memory_maps()]
            shop.conveyor.orders_received(WorkerOrders("term", [], [], []))
        return sum(each.private_dirty for each in maps)

    with forks.forks_for(2, 0, 1e12) as own, contextlib.ExitStack() as stack:
        computer = Computer(2, None, Usage(), stack, None, own)
        return [asyncio.run(held_during(each)) for each in (declared(32, 1024), declared(1, 64))]


def test_forks_give_back_what_they_have_freed_before_the_worker_itself_makes_sums():
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as without_threads:
        before, after = without_threads.submit(forks_bytes_during_sectors_and_then_whole_grids).result()
    assert after < before / 2
