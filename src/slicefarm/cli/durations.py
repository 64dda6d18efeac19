"""Lengths of time on the command line."""

import re

from slicefarm.model.errors import invalid

_UNITS_S = {"": 1, "s": 1, "m": 60, "h": 3600, "d": 86400, "w": 7 * 86400}


def seconds_in(text: str, flag: str = "--expires") -> float:
    found = re.fullmatch(r"([0-9]{1,9}(?:\.[0-9]+)?) ?([smhdw]?)", text.strip())
    if not found or not float(found[1]):
        raise invalid(f"{flag} is {text!r}. Give a length of time, such as 90s, 30m, 12h or 7d.")
    return float(found[1]) * _UNITS_S[found[2]]
