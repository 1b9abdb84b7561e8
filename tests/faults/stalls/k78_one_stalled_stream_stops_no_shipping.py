"""The traffic between two sites passes a relay, as at a firewall. One TCP stream stands still there after 2 MB: the relay takes its bytes and
passes none on. All other streams work, and so do new ones. The large put that meets the stall has 60 s for its flush.
After that, a new session puts a large file in another container, and must flush it within 20 s. With `control`, no stream stalls."""

import os
import re
import time

from rig import CLUSTER, A, B, check, dev, refused, start, timed, up, verdict
from triggers import CONTROL, at_node, relay

stalled = []


def hook(state, data):
    if state["bytes"] > 2e6 and not stalled and not CONTROL:
        stalled.append(state)
    return not (stalled and stalled[0] is state)


up("--rtt", "90", sites="arden,brisk", nodes=3)
for node in A + B:
    dev("stop", node)
for node in A + B:
    settings, other = CLUSTER / node / "node.toml", 1 if node in A else 0
    route = rf'^("{other}\.[012]" = )"(.*)"'
    text, count = re.subn(
        route, lambda it: f'{it[1]}"{relay(it[2], hook)}"', settings.read_text(), flags=re.M
    )
    assert count == 3
    settings.write_text(text)
start(*A, *B)
for k in range(2):
    session = at_node("arden-0", f"c{k}")
    session.put("big", os.urandom(40 << 20))
    seconds, outcome = timed(lambda: session.flush(20 if k else 60))
    assert CONTROL or stalled, "no stream was stalled"
    check(f"flush {k + 1}", not refused(outcome), f"{outcome or 'confirmed'} after {seconds:.1f} s")
    if refused(outcome):
        break
    time.sleep(5)
verdict("confirmed flushes")
