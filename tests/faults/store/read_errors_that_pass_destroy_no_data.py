# needs root
# also: segment
"""A site of three machines holds 200 published files. One machine loses its disk. While the site repairs
that, the disk with the other copy refuses to read one of its files (EIO) for three seconds, and is then sound
again: no byte on it has changed. Every file must be readable afterwards, at the latest after a restart of the
nodes. The control has no read errors.

Variant `segment`: the files are in a segment, not a pack, and must come back without a restart. Needs
strace."""

import os
import shutil
import signal
import sys
import time

from rig import CLUSTER, A, at, attempt, check, dev, kill, now, pid_of, run, spawn, start, up, verdict

up("--retention", "2s", nodes=3)
kind = "*.seg" if "segment" in sys.argv else "*.pack"
files = {f"results/{number}": os.urandom(1000) for number in range(200)}


def stored(node, pattern):
    paths = (CLUSTER / node / "data/lanes").glob(f"*/{pattern}")
    return [
        it
        for it in paths
        if isinstance(found := attempt(it.read_bytes), bytes) and files["results/0"] in found
    ]


def readable(seconds):
    deadline = now() + seconds
    while (got := attempt(lambda: at(timeout=5).get_many(list(files)))) != list(
        files.values()
    ) and now() < deadline:
        time.sleep(1)
    return got == list(files.values()) or repr(got)[:200]


with at() as s:
    s.put_many(files)
    if kind == "*.pack":
        s.put("draft", os.urandom(50_000))
        s.delete("draft")
deadline = now() + 45
while kind == "*.pack" and (
    any(stored(node, "*.seg") for node in A) or sum(bool(stored(node, kind)) for node in A) < 2
):
    assert now() < deadline, "the draft was not freed"
    time.sleep(0.5)
holders = [node for node in A if stored(node, kind)]
check("two machines have the files (control)", len(holders) == 2, holders)
lost, other = holders
(path,) = stored(other, kind)

kill(lost)
shutil.rmtree(CLUSTER / lost / "data")
if "control" not in sys.argv:
    fault = ["-e", "trace=pread64,preadv2", "-e", "inject=pread64,preadv2:error=EIO", "-P", path]
    tracer = spawn(["strace", "-qf", "-o", os.devnull, *fault, "-p", str(pid_of(other))])
    time.sleep(1)
start(lost)
time.sleep(3)
if "control" not in sys.argv:
    check("the fault was injected (control)", tracer.poll() is None, tracer.poll())
    tracer.send_signal(signal.SIGINT)
    tracer.wait(10)

got = readable(70 if kind == "*.seg" else 10)
print("files on the sound disk that have the data:", [it.name for it in stored(other, "*")])
if got is not True and kind == "*.pack":
    dev("down")
    run("plait", "dev", "up", CLUSTER)
    got = readable(20)
check("the files are readable", got is True, got)
print(run("plait", "health", "--strict").stderr.strip())

verdict("files to outlast the loss of one disk, and read errors on another that pass")
