# timed
"""Seven of a site's 15 nodes fall silent, as in a split, and the other eight go on. 200 new sessions on the majority's side each
put a file. None may fail, or take over 5 s. With `control`, the seven are killed, so that their ports refuse."""

import time

from rig import at, check, kill, refused, threads, timed, up, verdict
from triggers import CONTROL, at_node, pause, resume, until

up("--threads", "1", nodes=15)
absent = [f"arden-{k}" for k in range(8, 15)]
(kill if CONTROL else pause)(*absent)
time.sleep(5)
for k in range(8):
    assert until(lambda: at_node(f"arden-{k}").put("warm", b"x") or True, 40)
results = []


def job(k):
    time.sleep(k * 0.03)
    results.append(timed(lambda: at().put(f"f{k}", b"x")))


threads(job, 200)
if not CONTROL:
    resume(*absent)
times, failed = sorted(seconds for seconds, _ in results), [it for _, it in results if refused(it)]
late = sum(seconds > 5 for seconds in times)
got = (
    f"median {times[100]:.1f} s, {late} over 5 s, worst {times[-1]:.1f} s, {len(failed)} failed {failed[:1]}"
)
check("200 new sessions", not late and not failed, got)
verdict("every put within 5 s")
