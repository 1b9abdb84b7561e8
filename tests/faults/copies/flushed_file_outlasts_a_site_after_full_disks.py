"""A user writes and flushes some files. During a partition every site fills up, and a job at Arden replaces
those files, without a flush. The link heals, and a little later Arden is lost for good. The operator retires
it, makes room, and declares lost whatever the status lists as missing. Each flushed file must then be
readable at Brisk, in its flushed version or in the newer one. With `control`, Brisk does not fill up."""

import os
import shutil
import sys
import time

from rig import CLUSTER, at, attempt, check, dev, kill, now, refused, run, verdict

CONTROL = "control" in sys.argv
SITES = ["arden", "brisk"]


def fill(session, folder, most=10_000):
    """Writes until the site has no space."""
    for k in range(most):
        if refused(attempt(lambda: session.put(f"{folder}/{k}", os.urandom(128 << 10)))):
            return


dev(
    "up",
    "--sites",
    ",".join(SITES),
    "--nodes",
    "2",
    "--rtt",
    "20",
    "--space-limit",
    "48MiB",
    "--retention",
    "2s",
)
old = {f"results/{k}": os.urandom(64 << 10) for k in range(8)}
new = {name: os.urandom(64 << 10) for name in old}
arden, brisk = at("arden"), at("brisk")
arden.put_many(old)
arden.flush(60)

dev("partition", "arden")
fill(arden, "arden-bulk", 200)
arden.put_many(new)
fill(arden, "arden-bulk-2")
if not CONTROL:
    fill(brisk, "brisk-bulk")
token = arden.token()
dev("heal")
print("Brisk shows the replacement:", attempt(lambda: brisk.wait_for(token, 30)) or "yes")
time.sleep(20)  # Ten windows.
arden.abort()

kill("arden-0", "arden-1")
for node in "arden-0", "arden-1":
    shutil.rmtree(CLUSTER / node / "data")
run("plait", "admin", "retire", "--yes", CLUSTER, "arden", check=True)
for folder in "arden-bulk", "arden-bulk-2", "brisk-bulk":
    attempt(lambda: brisk.delete(folder, recursive=True))


def unreadable():
    reader = at("brisk", timeout=5)
    for name in old:
        got = attempt(lambda: reader.get(name))
        if got not in (old[name], new[name]):
            return f"{name}: {got if refused(got) else 'other bytes'!r}"


began = now()
while (bad := unreadable()) and now() < began + 45:
    time.sleep(2)
if bad:
    print("before declaring anything lost:", bad)
    missing = brisk.status()["missing"]
    print("missing:", missing)
    for lane in {it["lane"] for it in missing}:
        print(run("plait", "admin", "declare-lost", "--yes", CLUSTER, lane).stdout.strip())
    began = now()
    while (bad := unreadable()) and now() < began + 20:
        time.sleep(2)
check("flushed files at the surviving site", not bad, bad or "all readable")
verdict("every flushed file, in its flushed or a newer version")
