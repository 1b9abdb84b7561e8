"""An operator presses Ctrl-C while `retire` checks a site that has unflushed data. Nothing is retired. The site must
take writes again, or `health` must fail. In the control the command runs to its refusal."""

import signal
import sys
import time

from rig import CLUSTER, at, attempt, check, config, dev, refused, run, spawn, verdict

dev("up", "--sites", "arden,brisk", "--nodes", "2", "--rtt", "20")
dev("partition", "brisk")
with at("brisk") as session:
    session.put("unflushed", b"x")
command = spawn(
    ["plait", "admin", "retire", CLUSTER, "brisk", "--yes"],
    preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL),
)
if "control" not in sys.argv:
    time.sleep(3)
    command.send_signal(signal.SIGINT)
check("retire fails (control)", command.wait(60) != 0, command.returncode)
time.sleep(2)

health = run("plait", "--config", config("brisk"), "health")
written = attempt(lambda: at("brisk").put("f", b"x"))
check(
    "a put", not refused(written) or health.returncode, f"{written!r}, health: {health.stdout}{health.stderr}"
)
verdict("a site to take writes once `retire` has ended, or `health` to fail")
