"""Times a scan's move to the archive, and reading and re-running it before and after."""

import json
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

from benchmarks.flags import chosen, flag, parser_for, run
from benchmarks.repair import cpu_s_by_role
from slicefarm.client import Client
from slicefarm.local.cluster import LocalPlan, local_cluster
from slicefarm.model.config import WorkerSettings
from slicefarm.model.recipe import Rerun


@dataclass(frozen=True, kw_only=True)
class Archiving:
    shape: str = flag("--rows 256 --columns 1024 --angles 1500 --fps 200", "flags for `slicefarm simulate`")
    archive_dir: str = flag("", "an empty folder or s3://BUCKET/PREFIX, in place of a folder in memory")
    s3_access: str = flag("", "the file with its endpoint and keys")


def measure(plan: Archiving) -> dict[str, float]:
    def archive() -> None:
        client.archive("g/scan")
        while client.status("g/scan").archive != "done" or client.cluster().audits_pending:
            time.sleep(0.1)

    def rerun(name: str) -> None:
        client.rerun("g/scan", name, Rerun(deadline_s=600))
        client.wait(f"g/{name}")

    def note(name: str, work: Callable[..., object], *arguments: str) -> None:
        began, cpu_s = time.monotonic(), cpu_s_by_role(nodes)["store"]
        work(*arguments)
        figures[f"{name}_s"] = round(time.monotonic() - began, 2)
        figures[f"{name}_store_core_s"] = round(cpu_s_by_role(nodes)["store"] - cpu_s, 2)

    with tempfile.TemporaryDirectory(dir="/dev/shm") as folder:
        layout = LocalPlan(
            workers=1,
            archive_dir=plan.archive_dir or f"{folder}/archive",
            s3_access=plan.s3_access,
            worker_settings=WorkerSettings(cache_mb=0),
        )
        with local_cluster(Path(folder), layout) as file, Client.from_file(file) as client:
            nodes, figures = json.loads(file.read_text())["nodes"], dict[str, float]()
            client.begin_archive()
            flags = f"simulate --cluster {file} --scan g/scan --deadline-s 600 {plan.shape}".split()
            subprocess.run([sys.executable, "-m", "slicefarm", *flags], check=True, capture_output=True)
            figures["scan_mb"] = sum(pack.stat().st_blocks for pack in Path(folder).glob("*/blobs/*/pack")) * 256 // 1e6
            for place in ("stores", "archive"):
                if place == "archive":
                    note("archiving", archive)
                note(f"read_from_{place}", client.volume, "g/scan")
                note(f"rerun_from_{place}", rerun, place)
            assert client.volume("g/archive").tobytes() == client.volume("g/scan").tobytes()
    return figures


if __name__ == "__main__":
    run(parser_for(__doc__, Archiving), lambda flags: measure(chosen(Archiving, flags)))
