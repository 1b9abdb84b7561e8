"""One node of three loses its links to the other two for longer than the retention window, and clients can still reach it. A job takes
a new cut, keeps its view open, and hands the string to its workers at once. Each worker must read at that cut, or at worst be told
"unavailable". None may be told that the cut has expired. The control kills the node instead."""

import collections
import sys
import time

from rig import A, at, attempt, check, dev, kill, now, plait, threads, up, verdict

up("--node-links", "--retention", "10s", nodes=3)
for k in range(12):
    with at() as job:
        job.put(f"in/{k}", b"x" * 1000)
kill(A[0]) if "control" in sys.argv else dev("partition", A[0])
expired, began = [], now()
while not expired and now() < began + 100:
    time.sleep(5)
    with at() as job:
        job.put("f", b"data")
        job.publish()
        view, taken, outcomes = job.view(), now(), []

        def work(_):
            worker = at(timeout=10)
            outcomes.append((attempt(lambda: worker.view(view.cut, 10).get("f")), now() - taken))
            worker.abort()

        threads(work, 12)
        assert view.get("f") == b"data"
        view.close()
    print(f"{now() - began:.0f} s:", dict(collections.Counter(repr(got)[:40] for got, _ in outcomes)))
    assert any(got == b"data" for got, _ in outcomes)
    expired = [f"after {age:.2f} s: {got}" for got, age in outcomes if isinstance(got, plait.ExpiredError)]
check(
    "workers told that a new cut with an open view has expired",
    not expired,
    f"{len(expired)} of 12 {expired[:1]}",
)

verdict("a cut that was taken a moment ago, and whose view is open, not to be expired")
