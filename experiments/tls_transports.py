"""The TLS benchmark on two other transports: asyncio's own, and aiofastnet's (`pip install aiofastnet`)."""

import asyncio

import aiofastnet
import uvloop

from benchmarks.tls import compare

if __name__ == "__main__":
    print(f"asyncio\n{compare(asyncio.new_event_loop)}")
    print(f"aiofastnet on uvloop\n{compare(aiofastnet.loop_factory(uvloop.new_event_loop))}")
