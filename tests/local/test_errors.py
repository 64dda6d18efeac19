"""Errors that must reach the user, and not pass for something harmless."""

import errno
import socket

import msgspec
import pytest

from slicefarm.local import archive, readiness
from slicefarm.local.ports import Ports
from slicefarm.model.config import load_config
from slicefarm.model.errors import Problem
from tests.system.commands import refusal


def test_waiting_for_a_cluster_with_another_secret_names_that(cluster_file, caplog):
    config = msgspec.structs.replace(load_config(cluster_file.with_name("config.toml")), secret="x" * 32)
    with pytest.raises(Problem, match="still waits"):
        readiness.wait_until_whole(config, timeout_s=0)
    assert "refuses this configuration's credentials" in caplog.text


def test_an_archived_file_that_cannot_be_read_does_not_count_as_empty(tmp_path):
    (loop := tmp_path / "loop").symlink_to("loop")
    assert archive._size_bytes(tmp_path / "gone") == 0
    with pytest.raises(OSError, match="symbolic links"):
        archive._size_bytes(loop)


def test_a_port_is_only_called_taken_if_it_is(monkeypatch):
    def fail(*_):
        raise OSError(errno.EADDRNOTAVAIL, "No loopback")

    monkeypatch.setattr(socket.socket, "bind", fail)
    with Ports() as ports, pytest.raises(OSError, match="No loopback"):
        ports.claim_any()


def test_a_command_names_the_path_that_it_cannot_reach(tmp_path):
    (loop := tmp_path / "loop").symlink_to("loop")
    words = refusal("reconstruct", loop / "scan.h5", "--out", tmp_path / "slices.npy")
    assert str(loop) in words and "symbolic links" in words and "Traceback" not in words
