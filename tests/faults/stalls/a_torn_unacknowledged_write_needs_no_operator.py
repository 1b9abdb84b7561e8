# needs root
"""Both machines of a site lose power in the middle of syncing a large write, which was never acknowledged.
Disks write unsynced pages in any order: on each, the first page of it is missing, and later ones have
arrived. Nothing that was synced is touched. After the restart the site must become healthy by itself, list
nothing as missing, and free deleted data. In the control the last page is the missing one. Needs strace,
which holds the syncs."""

import contextlib
import os
import signal
import subprocess
import sys
import time

from rig import CLUSTER, A, at, check, dev, disk_mib, forks, now, pid_of, run, spawn, up, verdict

up("--retention", "2s", sites="arden,brisk", nodes=2)
nodes, PAGE = A[:2], 4096
with at() as s:
    s.put("kept", b"kept")
    s.flush()


def sizes(node):
    """By each segment's lane and start. The rest of its name is a mark that each node moves by itself."""
    while True:
        with contextlib.suppress(FileNotFoundError):
            paths = (CLUSTER / node / "data/lanes").glob("*/*.seg")
            return {path.with_name(path.name.split("-")[0]): path.stat().st_size for path in paths}


def write():
    at(timeout=60).put_many((f"out/{number}", os.urandom(64_000)) for number in range(120))


def stop_in_a_large_sync():
    """Each stopped node's file and its synced length, or None if this write gave no such moment."""
    (writer := forks.Process(target=write)).start()
    seen, unsynced, deadline = {node: (now(), sizes(node)) for node in nodes}, {}, now() + 20
    while len(unsynced) < 2 and now() < deadline and writer.is_alive():
        for node in set(nodes) - set(unsynced):
            (then, before), seen[node] = seen[node], (now(), sizes(node))
            for path, size in seen[node][1].items():
                if size > before.get(path, 0) + (2 << 20):
                    os.kill(pid_of(node), signal.SIGSTOP)
                    if now() < then + 0.3:
                        unsynced[node] = (path, before.get(path, 0))
                    else:  # The sync may have ended.
                        os.kill(pid_of(node), signal.SIGCONT)
        time.sleep(0.05)
    if len(unsynced) == 2:
        writer.kill()
        return unsynced
    for node in nodes:
        os.kill(pid_of(node), signal.SIGCONT)
    writer.join()
    return None


# Each sync takes 0.3 s, so batches gather behind it. Once three lie unsynced on both disks, the power goes.
hold = ["-e", "trace=fdatasync", "-e", "inject=fdatasync:delay_enter=300ms"]
tracers = [
    spawn(["strace", "-qf", "-o", os.devnull, *hold, "-p", str(pid_of(node))], stderr=subprocess.DEVNULL)
    for node in nodes
]
time.sleep(1)
deadline = now() + 120
while not (unsynced := stop_in_a_large_sync()):
    assert now() < deadline, "no large sync was seen"
for node in nodes:
    os.kill(pid_of(node), signal.SIGKILL)
for tracer in tracers:
    tracer.wait(10)

start = max(synced for _, synced in unsynced.values())
check(
    "both were syncing the same file (control)",
    len({path.parts[-2:] for path, _ in unsynced.values()}) == 1,
    unsynced,
)
for segment, _ in unsynced.values():
    (path,) = segment.parent.glob(f"{segment.name}-*.seg")
    page = path.stat().st_size // PAGE if "control" in sys.argv else start // PAGE + 1
    with open(path, "r+b") as file:
        os.pwrite(file.fileno(), bytes(PAGE), page * PAGE)
dev("up")

health = run("plait", "health", "--strict", "--wait", "30s")
check("the site is healthy", health.returncode == 0, health.stdout + health.stderr)
with at() as s:
    check("the flushed file (control)", s.get("kept") == b"kept", "read")
    check("nothing is listed as missing", not s.status()["missing"], s.status()["missing"])
    before = disk_mib()
    s.put("scratch", os.urandom(20 << 20))
    s.delete("scratch")
    s.flush()
deadline = now() + 60
while disk_mib() > before + 40 and now() < deadline:
    time.sleep(1)
check(
    "a deleted file of 20 MiB is freed within 30 windows",
    disk_mib() <= before + 40,
    f"{disk_mib() - before:.0f} MiB more on the disks",
)
print(run("plait", "status").stdout)

verdict("a power cut during an unacknowledged write to need no operator")
