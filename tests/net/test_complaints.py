import logging
from types import SimpleNamespace

import pytest

from slicefarm.model.errors import unavailable
from slicefarm.net.complaints import Complaints


def test_an_error_that_goes_on_is_logged_now_and_then_and_hides_no_other(caplog, monkeypatch):
    monkeypatch.setattr("slicefarm.net.complaints.time", SimpleNamespace(monotonic=iter([0, 1, 2, 31]).__next__))
    complaints = Complaints(logging.getLogger("test"))
    for number, what in enumerate("aaba"):
        with complaints.noting(what):
            raise unavailable(str(number))
    assert caplog.messages == ["a: 0", "b: 2", "a: 3"]
    with pytest.raises(KeyError), complaints.noting("a"):
        raise KeyError
