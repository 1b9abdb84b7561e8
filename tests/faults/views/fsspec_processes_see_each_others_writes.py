"""Worker processes at one site use fsspec, as Dask's do. One writes a file, and when that has returned it
tells the others, which read it. Each write is published before it returns and nothing is cached, so a site's
processes see each other's writes: a reader must get the new bytes or an error, never the old bytes or "no
such file". First all is healthy; then one node of three loses its links to the other two, while clients still
reach all three. With `control` no link is cut, and the readers look 0.2 s later."""

import sys
import time

import fsspec
from rig import attempt, check, dev, forks, now, refused, up, verdict

CONTROL, READERS, FILES = "control" in sys.argv, 9, 6
up("--node-links", nodes=3)


def worker(pipe):
    fs = fsspec.filesystem("plait", timeout=10)
    while order := pipe.recv():
        path, data = order
        found = attempt(lambda: fs.cat_file(path) if data is None else fs.pipe_file(path, data))
        pipe.send("absent" if isinstance(found, FileNotFoundError) else "error" if refused(found) else found)


def start_worker():
    ours, theirs = forks.Pipe()
    forks.Process(target=worker, args=(theirs,), daemon=True).start()
    return ours


def ask(workers, path, data=None):
    [it.send((path, data)) for it in workers]
    return [it.recv() for it in workers]


def stale_reads(path, data):
    assert ask([writer], path, data) != ["error"]
    time.sleep(0.2 * CONTROL)
    return sum(found not in (data, "error") for found in ask(readers, path))


writer, readers = start_worker(), [start_worker() for _ in range(READERS)]
[stale_reads(f"c/f{k}", b"first") for k in range(FILES)]
began, rounds, stale = now(), 0, 0
while now() < began + 15 and rounds < 3000:
    rounds += 1
    stale += stale_reads(f"c/f{rounds % FILES}", b"%d" % rounds)
check("healthy", not stale, f"{stale} of {rounds * READERS} reads gave the old bytes")

worst = []
for k, node in enumerate(("arden-0", "arden-1", "arden-2") * 2):
    CONTROL or dev("partition", node)
    time.sleep(2)
    assert ask([writer], f"c/f{k}", b"final") != ["error"]
    time.sleep(8)
    worst.append(sum(found not in (b"final", "error") for found in ask(readers, f"c/f{k}")))
    dev("heal")
    time.sleep(2)
    if any(worst) or CONTROL:
        break
check(
    "one node cut off",
    not any(worst),
    f"{worst[-1]} of {READERS} readers got the old bytes 8 s after the write",
)

verdict("each reader to see a write that had returned")
