# xfail soon
"""Each site has two gateways. One of Arden's can no longer send to Brisk, and still answers within its site.
The other gateway is sound, so flushes must go on within 10 s. In the control that node is no gateway."""

import sys
import time

from rig import at, check, dev, now, refused, threads, timed, up, verdict

up("--node-links", "--gateways", "2", "--threads", "2", sites="arden,brisk", nodes=5)
sessions = [at() for _ in range(3)]
longest, failures = [0], []


def work(k):
    while now() < until and not failures:
        sessions[k].put(f"f{k}", b"1")
        seconds, outcome = timed(lambda: sessions[k].flush(10))
        longest.append(seconds)
        failures.extend([repr(outcome)] * refused(outcome))
        time.sleep(0.1)


began, turn = now(), 0
while now() < began + 40 and not failures:
    turn += 1
    dev("partition", f"arden-{turn % 2 + 2 * ('control' in sys.argv)}", "brisk", "--one-way")
    until = now() + 3
    threads(work, 3)
    dev("heal")
    until = now() + 2
    threads(work, 3)
check(f"flushes in {turn} turns", not failures, f"the longest took {max(longest):.1f} s {failures[:1]}")
verdict("every flush to succeed through the other gateway")
