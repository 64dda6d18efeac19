"""Says where the reader of a whole volume spends its time. Put this folder on PYTHONPATH for `benchmarks.tail`."""

import sys
import time
from collections import defaultdict

if "slicefarm" not in sys.orig_argv:  # The nodes run as they are.
    from slicefarm.client import packed, volumes
    from slicefarm.engine.sectors import codec

    took, news, sizes = defaultdict(list), [], []

    def timed(owner, name):
        def call(*arguments):
            cpu_s, began_s = time.thread_time(), time.monotonic()
            result = work(*arguments)
            took[name].append((time.thread_time() - cpu_s, time.monotonic() - began_s))
            return result

        work = getattr(owner, name)
        setattr(owner, name, call)

    async def timed_read(self, images):
        began_s = time.monotonic()
        await read(self, images)
        news.append((began_s, time.monotonic(), len(images)))

    async def timed_fill(self, *arguments, **named):
        async def timed_ask(*arguments, **named):
            began_s = time.monotonic()
            answer = await ask(*arguments, **named)
            took["request"].append((0, time.monotonic() - began_s))
            sizes.append(len(answer.body))
            return answer

        ask, self.fetcher._ask = self.fetcher._ask, timed_ask
        await fill(self, *arguments, **named)
        end_s = time.monotonic()
        for name, times in took.items():
            cpu_ms, wall_ms = (1e3 * sum(each) / len(times) for each in zip(*times, strict=True))
            print(f"reader: {name} x{len(times)}: {cpu_ms:.1f} ms of CPU in {wall_ms:.1f}", file=sys.stderr)
        rounds = " ".join(f"{count}@{began_s - end_s:.2f}..{done_s - end_s:.2f}" for began_s, done_s, count in news)
        print(f"reader: {sum(sizes) / 1e6:.0f} MB at the end; {rounds}", file=sys.stderr)

    for place in (volumes, "checked_slice"), (packed, "slice_digest"), (codec, "_opened"), (codec, "_decoded"):
        timed(*place)
    read, fill = volumes.SliceReader.read, volumes.SliceReader.fill
    volumes.SliceReader.read, volumes.SliceReader.fill = timed_read, timed_fill
