"""Tells whether the garbage collector has made a call. A compiled destructor shows no other sign of that."""

import gc
import threading
from collections import OrderedDict
from typing import Any, cast

_phases = OrderedDict.fromkeys(["start", "stop"])
_latest: dict[str, object] = {}
_here = threading.local()

# These are compiled, since a callback in Python could swallow a Ctrl-C. Each gets a phase and a new dict.
gc.callbacks.extend(cast(Any, [_here.__setattr__, _latest.__setitem__, _phases.move_to_end]))


def collection() -> object | None:
    """Identifies the collection that this thread is running."""
    started = getattr(_here, "start", None)
    return started if list(_phases)[-1] == "start" and started is _latest.get("start") else None
