"""A copy that 0.7.0 salvaged names no cluster."""

from slicefarm.ledger.etcd.rules import Found
from tests.known_issues.expecting import open_bug, the_bug
from tests.ledger.test_lineage import copy, plan


@open_bug
def test_a_stale_copy_that_names_two_voters_does_not_win_while_the_third_is_silent():
    planned = plan(copy("~", 9, voters="ab"), copy("~1", 5))
    with the_bug():
        assert not (isinstance(planned, Found) and planned.source == "a")
