# xfail
"""Two of five nodes are down while a put is published. Then the other three die, and the two return with clocks that are
hours behind. A put that they acknowledge starts over a second after the first, so it must win. With `control` their clocks are right."""

import time

from rig import at, check, kill, start, up, verdict, wrong_clock
from triggers import CONTROL

NODES = [f"arden-{number}" for number in range(5)]
up(nodes=5)
kill(*NODES[3:])
with at(timeout=90) as session:
    session.put("f", b"first")
time.sleep(1.5)
kill(*NODES[:3])
start(*NODES[3:], **({} if CONTROL else wrong_clock("-5h")))
with at(timeout=90) as session:
    session.put("f", b"second")
    start(*NODES[:3])
got = at(timeout=90).get("f")
check("the file", got == b"second", got)
verdict("the later put")
