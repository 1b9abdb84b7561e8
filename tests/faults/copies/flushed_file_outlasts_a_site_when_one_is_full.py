"""A user at Arden, which has plenty of room, flushes a file, and later replaces it with a larger one that
does not fit at Brisk. Brisk is now full, so a user there deletes a small file. Arden is lost for good. The
operator retires it, and declares lost whatever the status lists. The file must be readable at Brisk, in its
flushed version or the newer. With `control`, nothing is deleted at Brisk."""

import os
import sys
import time

from rig import CLUSTER, at, attempt, check, dev, kill, now, refused, run, verdict

dev("up", "--sites", "arden,brisk", "--nodes", "2", "--rtt", "20", "--retention", "2s")
dev("down")
for node in "brisk-0", "brisk-1":
    settings = CLUSTER / node / "node.toml"
    settings.write_text('space_limit = "48MiB"\n' + settings.read_text())
dev("up")

old, new = os.urandom(1 << 20), os.urandom(80 << 20)
arden, brisk = at("arden"), at("brisk")
brisk.put("scratch", os.urandom(100_000))
arden.put("result.bam", old)
arden.flush(30)
time.sleep(10)
arden.put("result.bam", new)
time.sleep(8)
if "control" not in sys.argv:
    brisk.delete("scratch")
time.sleep(15)
print("Arden has room:", all(node["has_room"] for node in arden.status()["nodes"]))
arden.abort()
kill("arden-0", "arden-1")
run("plait", "admin", "retire", "--yes", CLUSTER, "arden", check=True)


def read():
    began = now()
    while (got := attempt(lambda: at("brisk", timeout=5).get("result.bam"))) not in (
        old,
        new,
    ) and now() < began + 20:
        time.sleep(1)
    return got


if (got := read()) not in (old, new):
    for lane in {it["lane"] for it in brisk.status()["missing"]}:
        print(run("plait", "admin", "declare-lost", "--yes", CLUSTER, lane).stdout.strip())
    got = read()
check("the flushed file at Brisk", got in (old, new), repr(got) if refused(got) else f"{len(got)} bytes")
verdict("the flushed file, or its successor")
