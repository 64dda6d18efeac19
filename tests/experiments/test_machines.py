import argparse
import asyncio
import dataclasses

import pytest

from benchmarks.flags import parser_for
from benchmarks.machines.faults import Fault
from benchmarks.machines.layout import Layout
from benchmarks.machines.machine import _Machine
from benchmarks.machines.series import Series
from benchmarks.observer import Watching
from benchmarks.workload import Workload
from slicefarm.local.ports import Ports
from slicefarm.local.processes import Program


@dataclasses.dataclass(frozen=True, kw_only=True)
class IdleLayout(Layout):
    programs: list

    def prepare(self, gups):
        self.programs.append(Program(self.me, ["sleep", "600"], self.log_dir / f"{self.me}.log"))
        return self.programs[-1:]


class IdleMachine(_Machine):
    def _wait_until_ready(self, nodes):
        pass

    async def _stream(self, programs):
        while not programs[0].running:
            await asyncio.sleep(0.01)

    async def _check(self):
        pass

    def _figures(self):
        pass


@pytest.mark.slow
async def test_no_machine_goes_on_to_the_next_run_while_a_node_of_the_last_could_answer_it(tmp_path, request):
    request.addfinalizer((ports := Ports()).close)
    port = ports.claim_any() - 4
    flags = parser_for("", Workload, Watching, Fault, Series).parse_args([], argparse.Namespace(record=None))
    programs, hosts = (
        [],
        {"observer": "127.0.0.1", "workers": ("127.0.0.2",), "control": (), "stores": (), "senders": ()},
    )

    async def still_running_after(me):
        layout = IdleLayout(me=me, secret="x" * 32, log_dir=tmp_path, port=port, programs=programs, **hosts)
        await IdleMachine(layout, flags).run()
        return [program.name for program in programs if program.running]

    assert await asyncio.gather(*map(still_running_after, ["127.0.0.1", "127.0.0.2"])) == [[], []]
