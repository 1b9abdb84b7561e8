# timed
"""All but two of a site's 16 nodes fall silent, as in a split. A session that is open at each of the two must get a put
acknowledged within the default time-out. It tries three pairs. With `control`, the site has three nodes."""

import time

from rig import check, refused, threads, timed, up, verdict
from triggers import CONTROL, at_node, pause, resume

count = 3 if CONTROL else 16
up("--threads", "1", nodes=count)
nodes = [f"arden-{k}" for k in range(count)]
for turn in range(3):
    pair, results = [nodes[turn], nodes[(turn + 7) % count]], {}
    sessions = [at_node(node) for node in pair]
    for session in sessions:
        session.put("before", b"x")
    absent = [node for node in nodes if node not in pair]
    pause(*absent)
    threads(lambda k: results.update({pair[k]: timed(lambda: sessions[k].put("during", b"x"))}), 2)
    resume(*absent)
    for node, (seconds, outcome) in results.items():
        check(f"a put at {node}", not refused(outcome), f"{outcome or 'acknowledged'} after {seconds:.1f} s")
    if any(refused(outcome) for _, outcome in results.values()):
        break
    time.sleep(5)
verdict("acknowledged puts")
