"""A large input at Arden takes a minute to reach Brisk. A step at Arden learns of it through `history`, `containers` or
`get_lost`, and writes a small result. Brisk must not show the result while the same call there lacks the input.
With `control`, the step also waits for the token of the input's writer."""

import os
import warnings

from rig import at, attempt, check, up, verdict
from triggers import CONTROL, until

warnings.simplefilter("ignore")
up("--rtt", "40", "--mbit", "8", sites="arden,brisk", nodes=3)
big = os.urandom(24 << 20)


def put(session):
    session.put("in/big", big)


def leave_unsaved(session):
    try:
        with session.writer("in/half") as file:
            file.write(big)
            raise KeyError
    except KeyError:
        pass


calls = {
    "history": ("h", "h", put, lambda s: [it.path for it in s.history("in")]),
    "containers": ("fresh", "c", put, lambda s: [it for it in s.containers() if it == "fresh"]),
    "get_lost": ("l", "l", leave_unsaved, lambda s: [len(s.get_lost(it)) for it in s.lost()]),
}
for _, container, _, _ in calls.values():
    with at("arden", container) as session:
        session.put("first", b"x")
        session.flush()
for name, (source, container, write, read) in calls.items():
    with at("arden", source) as writer:
        write(writer)
        token = writer.token()
    with at("arden", container, after=token if CONTROL else None) as step:
        seen = until(lambda: read(step), 5)
        assert seen, f"{name} does not show the input at Arden"
        step.put("result", repr(seen).encode())
    reader = at("brisk", container, timeout=5)
    shows = bool(until(lambda: reader.exists("result"), 6))
    there = attempt(lambda: read(reader))
    check(
        name,
        not shows or there != [],
        f"the step saw {seen}; Brisk has the result: {shows}, and the input: {there}",
    )
verdict("no result without the input that its writer had seen")
