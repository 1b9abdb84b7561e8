# also: closed
# also: killed
"""A job writes at Corvel while `plait admin retire corvel --yes` runs, and the link has a backlog of about three seconds.
One of Corvel's nodes crashes and restarts during the check. Either the command refuses, or every write that was acknowledged
reaches Arden. In the control no node restarts. With `closed` it restarts once the command has closed the site. With `killed`
the command is killed then, and `plait admin apply` must open the site again. On a busy machine the kill can come after
the retirement is written, and then nothing may be lost."""

import os
import subprocess
import sys
import threading
import time

from rig import CLUSTER, C, at, attempt, check, config, dev, kill, now, refused, run, spawn, verdict

dev("up", "--sites", "arden,corvel", "--nodes", "3", "--rtt", "40", "--mbit", "8")
with at("corvel") as s:
    s.put("old", b"x")
    s.flush(30)
time.sleep(2)
acknowledged, done = {}, threading.Event()
sessions = [at("corvel", timeout=10) for _ in range(6)]


def job(number):
    while not done.is_set():
        name = f"results/{number}-{len(acknowledged)}"
        if refused(attempt(lambda: sessions[number].put(name, os.urandom(1 << 13)))):
            return
        acknowledged[name] = now()
        time.sleep(0.1)


sessions[0].put_many({f"bulk/{k}": os.urandom(1 << 16) for k in range(30)})
for number in range(6):
    threading.Thread(target=job, args=(number,), daemon=True).start()
began = now()
retire = spawn(
    ["plait", "admin", "retire", "--yes", CLUSTER, "corvel"], stdout=subprocess.PIPE, stderr=subprocess.STDOUT
)
time.sleep(0.6)
if {"closed", "killed"} & {*sys.argv}:
    while "has closed it" not in run("plait", "--config", config("corvel"), "health").stderr:
        if retire.poll() is not None:
            break
if "killed" in sys.argv:
    retire.kill()
if "control" not in sys.argv:
    kill(C[1])
    run("plait", "dev", "start", CLUSTER, C[1])  # It fails if the site is retired by now.
code = retire.wait(60)
print(f"retire exits {code} after {now() - began:.1f} s", retire.stdout.read())
time.sleep(8)
done.set()
print(
    f"the last of {len(acknowledged)} writes was acknowledged at {max(acknowledged.values()) - began:.1f} s"
)
if code:
    check("apply", run("plait", "admin", "apply", "--yes", CLUSTER).returncode == 0, "")
if code > 0 or (code and "retired = true" not in (CLUSTER / "topology.toml").read_text()):
    put = attempt(lambda: at("corvel").put("later", b"x"))
    check("a write after a retirement that did not happen", not refused(put), put)
else:
    found = {it.path for it in at("arden").list("results")}
    gone = set(acknowledged) - found
    check("acknowledged files that are gone", not gone, f"{len(gone)} of {len(acknowledged)}")
verdict("`retire` without `--force` to lose no acknowledged write")
