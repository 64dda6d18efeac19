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


def test_a_withdrawn_complaint_leaves_the_others_and_returns_at_once():
    complaints = Complaints(logging.getLogger("test"))
    complaints.add("Expired", "renew it")
    complaints.add("Cannot record", "no answer")
    complaints.withdraw("Cannot record")
    assert complaints.recent == "Expired: renew it"
    complaints.add("Cannot record", "still none")
    assert complaints.recent == "Cannot record: still none"
