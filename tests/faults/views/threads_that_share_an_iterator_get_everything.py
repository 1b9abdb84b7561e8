# heavy
"""Eight threads share one `chunks` iterator, and do some work on each chunk. Together they must get the whole
file, or an error. Three processes try this for up to three minutes, with varied intervals between Python's
thread switches, which only makes the fault come sooner. The control puts a lock around `next`."""

import contextlib
import functools
import operator
import os
import random
import sys
import threading

from rig import at, attempt, check, forks, now, parallel, refused, threads, up, verdict

CONTROL = "control" in sys.argv
up(nodes=3)
s, SIZE = at(), 40 << 20
s.put("blob", os.urandom(SIZE))
found, end = forks.Event(), now() + (60 if CONTROL else 190)


def read_often(_):
    lock, short, reads = threading.Lock() if CONTROL else contextlib.nullcontext(), [], 0

    def work():
        while True:
            with lock:
                chunk = next(chunks, None)
            if chunk is None:
                return
            sizes.append(len(chunk))
            for _ in range(random.randrange(effort)):
                pass

    while now() < end and not found.is_set():
        interval, effort = random.choice([(1e-4, 100_000), (1e-4, 1_000_000), (5e-4, 600_000)])
        sys.setswitchinterval(interval)
        chunks, sizes, outcomes, reads = s.chunks("blob"), [], [], reads + 1
        threads(lambda _: outcomes.append(attempt(work)), 8)
        if sum(sizes) != SIZE and not any(map(refused, outcomes)):
            short.append(sum(sizes) >> 20)
            found.set()
    return reads, short


reads, short = zip(*parallel(read_often, 3))
short = functools.reduce(operator.iadd, short, [])
check("reads that ended early", not short, f"{len(short)} of {sum(reads)}, after {short} of 40 MiB")

verdict("the whole file")
