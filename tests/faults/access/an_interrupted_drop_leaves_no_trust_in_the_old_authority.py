"""An operator replaces the cluster's authority. Ctrl-C ends `authority drop` just after it has removed the old key. She runs `drop`
again, and then `rotate --finish`, which is to confirm that all nodes have their files. If that succeeds, no node may trust the old
authority any more. To see, one node is restarted with a key that a copy of the directory from before the switch has signed.
The control lets `drop` run to its end."""

import json
import shutil
import signal
import subprocess
import sys
import time

from rig import CLUSTER, TMP, A, check, dev, run, spawn, up, verdict

up(nodes=3)
admin = lambda *args, **options: run("plait", "admin", *args, stdin=subprocess.DEVNULL, **options)
admin("authority", CLUSTER, "add", check=True)
old = shutil.copytree(CLUSTER, TMP / "old", ignore=shutil.ignore_patterns("data", "log", "pid", "wan"))
admin("authority", CLUSTER, "switch", check=True)

drop = spawn(
    ["plait", "admin", "authority", CLUSTER, "drop"],
    stdout=subprocess.DEVNULL,
    preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL),
)
if "control" not in sys.argv:
    while (CLUSTER / "authority.old.key").exists() and drop.poll() is None:
        pass
    drop.send_signal(signal.SIGINT)
if drop.wait():
    print("drop again:", admin("authority", CLUSTER, "drop").stderr.strip())
finish = admin("rotate", CLUSTER, "--finish")
print("rotate --finish:", finish.returncode, finish.stderr.strip())

if finish.returncode:
    check("rotate --finish", "control" not in sys.argv, finish.stderr)
else:
    admin("rotate", old, A[2], check=True)
    dev("stop", A[2])
    shutil.copy(old / A[2] / "node.pem", CLUSTER / A[2] / "node.pem")
    spawn(["plait", "node", "--config", CLUSTER / A[2] / "node.toml"], stderr=subprocess.DEVNULL)
    time.sleep(8)
    status = json.loads(run("plait", "status", "--json", check=True).stdout)
    is_up = next(node["up"] for node in status["nodes"] if node["name"] == A[2])
    check(
        "a node whose key the dropped authority has just signed",
        not is_up,
        "is a member again" if is_up else "is shut out",
    )

verdict("no node to trust the old authority once `rotate --finish` has confirmed the drop")
