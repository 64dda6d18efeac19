import time
from concurrent.futures import ThreadPoolExecutor

from slicefarm.engine.tables import shared


def test_a_thread_waits_for_the_table_that_another_is_making():
    waiting = []

    @shared
    def table(size):
        if not waiting:
            waiting.append(pool.submit(table, size))
            time.sleep(0.05)
        return [0] * size

    with ThreadPoolExecutor(1) as pool:
        assert table(3) is waiting[0].result() and table(2) == [0, 0]
