"""Several mounts of one site, for tests that make random calls.

`PLAIT_SEEDS=100-200` runs other seeds, and `PLAIT_FAULTS=1` pauses and kills nodes meanwhile.
"""

import contextlib
import os
import random
import signal
import threading
from concurrent.futures import ThreadPoolExecutor

from mounts import mounted

FIRST, LAST = map(int, os.environ.get("PLAIT_SEEDS", "0-3").split("-"))
SEEDS = range(FIRST, LAST + 1)


def harm_nodes(cluster, rng, stop):
    """One at a time, so that the site keeps its majority."""
    while not stop.wait(rng.uniform(0.5, 3)):
        node = f"arden-{rng.randrange(3)}"
        if rng.random() < 0.5:
            os.kill(cluster.pid(node), signal.SIGSTOP)
            stop.wait(rng.uniform(0.1, 3))
            os.kill(cluster.pid(node), signal.SIGCONT)
        else:
            cluster.kill(node)
            stop.wait(rng.uniform(0.1, 3))
            cluster.dev("start", node)


@contextlib.contextmanager
def mounts_of_one_site(new_cluster, folder, seed, count, code=0):
    """With every fourth seed they have no read leases."""
    cluster, stop = new_cluster("--sites=arden", "--nodes=3"), threading.Event()
    options = ["--no-read-leases"] * (seed % 4 == 3)
    with contextlib.ExitStack() as stack, ThreadPoolExecutor(1) as pool:
        tops = [
            stack.enter_context(
                mounted(cluster, "arden", "c", folder / f"mount{number}", *options, code=code)
            )
            for number in range(count)
        ]
        faults = os.environ.get("PLAIT_FAULTS") and pool.submit(
            harm_nodes, cluster, random.Random(seed), stop
        )
        try:
            yield tops
        finally:
            stop.set()
        if faults:
            faults.result()
