"""At one healthy site two mounts map one file. One counts up in the even bytes and the other in the odd ones, with msync after
each step. Another process renames the directory. At the new name no byte may be below what its writer had synced.
Control: the directory is copied, and the original is checked."""

import mmap
import os
import sys
import time

from rig import TMP, at, check, forks, mount, up, verdict

CONTROL = "control" in sys.argv
up(nodes=3)
places, session = [mount("c", TMP / name) for name in "ab"], at()


def count(path, first, synced, stop):
    try:
        page = mmap.mmap(os.open(path, os.O_RDWR), 4096)
        while synced.value < 250 and not stop.is_set():
            for offset in range(first, 4096, 2):
                page[offset] = synced.value + 1
            page.flush()
            synced.value += 1
    finally:
        os._exit(0)


undone = []
for k in range(15):
    session.put_many([(f"run{k}/a", bytes(4096))] + [(f"run{k}/f{n}", b"x") for n in range(1000)])
    session.publish()
    time.sleep(0.1)
    synced, stop = [forks.Value("i", 0) for _ in places], forks.Event()
    jobs = [forks.Process(target=count, args=(places[j] / f"run{k}/a", j, synced[j], stop)) for j in (0, 1)]
    [job.start() for job in jobs]
    time.sleep(0.3)
    (session.copy if CONTROL else session.rename)(f"run{k}", f"done{k}")
    session.publish()
    stop.set()
    [job.join() for job in jobs]
    time.sleep(0.2)
    data = session.get(f"run{k}/a" if CONTROL else f"done{k}/a")
    got, wanted = [min(data[j::2]) for j in (0, 1)], [it.value for it in synced]
    if any(a < b for a, b in zip(got, wanted)):
        undone.append((wanted, got))
check("files in which synced bytes went back (synced, found)", not undone, f"{len(undone)} of 15: {undone}")
verdict("none")
