"""Tables that many sums share."""

import functools
import threading
from collections.abc import Callable
from typing import Any, ParamSpec, TypeVar

_Given = ParamSpec("_Given")
_Table = TypeVar("_Table")


def shared(make: Callable[_Given, _Table]) -> Callable[_Given, _Table]:
    """Keeps the latest tables. Threads that need one at the same moment wait for it, where each would make its own."""

    @functools.lru_cache(16)
    def place(*given: Any, **named: Any) -> tuple[threading.Lock, Callable[[], _Table]]:
        return threading.Lock(), functools.cache(functools.partial(make, *given, **named))

    @functools.wraps(make, updated=())
    def table(*given: _Given.args, **named: _Given.kwargs) -> _Table:
        making, made = place(*given, **named)  # type: ignore[arg-type]
        with making:
            return made()

    return table
