import pytest

from slicefarm.model.config import load_config
from slicefarm.model.errors import Problem

ONE_MACHINE = """secret = "0123456789abcdef0123456789abcdef"
ledgers = [{name = "ledger", port = 7000, data_dir = "l"}]
coordinators = [{name = "coordinator", port = 7001, data_dir = "c"}]
stores = [
    {name = "a", port = 7002, data_dir = "a", machine = "a"},
    {name = "b", port = 7003, data_dir = "b", machine = "b"},
]
"""


def test_a_file_saved_on_windows_loads(tmp_path):
    (path := tmp_path / "config.toml").write_text(ONE_MACHINE, "utf-8-sig", newline="\r\n")
    assert [store.url for store in load_config(path).stores] == ["http://127.0.0.1:7002", "http://127.0.0.1:7003"]


@pytest.mark.parametrize(
    ("old", "new", "message"),
    [
        ('machine = "b"', 'host = "elsewhere"', "several machines needs three ledgers"),
        ('machine = "b"', 'machine = "a"', "two machines"),
        ('machine = "b"', 'machine = "b", rack = "r"', "Only one of a and b has a rack"),
        ('name = "b"', 'name = "a"', "name of its own"),
        ("port = 7003", "prot = 7003", "unknown field `prot`"),
        ("0123456789abcdef0", "", "secret"),
        ("secret =", "secret", "line 1"),
        ("port = 7003", "port = 70030", r"stores\[1\].port"),
        ("port = 7003", "port = 7001", "7001 is both the port of coordinator and the port of b"),
        ('data_dir = "b"', 'data_dir = "a/"', "both the data_dir of a and the data_dir of b"),
        ("data_dir", "datadir", "Did you mean `data_dir`"),
        ("data_dir", 'host = "0.0.0.0", data_dir', "host of ledger must be a name or address that others can dial"),
        ("data_dir", 'host = "http://tier-a", data_dir', "host of ledger must be"),
        ("},\n]", "},\n]\n[workers]\ntls = false", "belongs at the top"),
        ("ledgers =", "link_mb_s = inf\nledgers =", "link_mb_s"),
        ("ledgers =", "group_share = 50\nledgers =", "group_share"),
        ("ledgers =", "archive_after_s = 60\nledgers =", "needs an archive_dir"),
        ("ledgers =", 'relays = {"http://a:1" = "http://b:1"}\nledgers =', "no node's URL"),
        ("ledgers =", 'relays = {"http://127.0.0.1:7000" = "b:1"}\nledgers =', "must keep its scheme"),
        ("ledgers =", 'relays = {"http://127.0.0.1:7000" = "http://[:e:1]:9"}\nledgers =', "give a host and a port"),
    ],
)
def test_a_mistake_is_named(tmp_path, old, new, message):
    (path := tmp_path / "config.toml").write_text(ONE_MACHINE.replace(old, new))
    with pytest.raises(Problem, match=message):
        load_config(path)
