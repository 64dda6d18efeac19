import errno
import os
import stat

import pytest

from slicefarm.model.errors import Problem
from slicefarm.sources.output import whole_file
from tests.system.commands import refusal


def write_where_folders_answer(code, path, monkeypatch):
    def fsync(descriptor):
        if stat.S_ISDIR(os.fstat(descriptor).st_mode):
            raise OSError(code, os.strerror(code))

    monkeypatch.setattr(os, "fsync", fsync)
    with whole_file(path) as stream:
        stream.write(b"slices")


def test_a_result_is_written_where_folders_cannot_be_synced(tmp_path, monkeypatch):
    write_where_folders_answer(errno.EINVAL, tmp_path / "out", monkeypatch)
    assert (tmp_path / "out").read_bytes() == b"slices"


def test_a_result_whose_name_may_not_have_reached_the_disk_is_an_error(tmp_path, monkeypatch):
    with pytest.raises(Problem, match="Input/output error"):
        write_where_folders_answer(errno.EIO, tmp_path / "out", monkeypatch)


def test_the_demos_picture_replaces_no_other_kind_of_file(tmp_path):
    (scan := tmp_path / "scan.h5").write_bytes(b"frames")
    assert "not a PNG picture" in refusal("demo", "--picture", scan)
    assert scan.read_bytes() == b"frames"
