"""Users' text reaches no terminal as codes."""

import json
import subprocess
import sys

from slicefarm.cli.connecting import answer

CODES = "\x1b[2J\x9b2J"


def test_json_has_no_codes(capfd):
    answer(True, [CODES + "é"], "")
    assert (shown := capfd.readouterr().out.strip()).isprintable() and json.loads(shown) == [CODES + "é"]


def test_a_log_for_people_has_no_codes():
    code = f"import logging, slicefarm.cli.logs as it; it.log_as_text(); logging.error({CODES!r})"
    shown = subprocess.run([sys.executable, "-c", code], capture_output=True, text=True).stderr
    assert shown.strip().endswith(ascii(CODES)[1:-1])
