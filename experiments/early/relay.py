"""The real relay, which also carries what workers send to finishers, under the same cap."""

from pathlib import Path
from unittest.mock import patch

import typer
from msgspec.structs import replace

from experiments.early.setting import setting
from slicefarm.local import relay
from slicefarm.model.config import ClusterConfig, load_config


def with_finishers(path: Path) -> ClusterConfig:
    config, own = load_config(path), setting()
    return replace(config, coordinators=config.coordinators + own.finishers, relays=config.relays | own.relays)


if __name__ == "__main__":
    with patch.object(relay, "load_config", with_finishers):
        typer.run(relay.relay)
