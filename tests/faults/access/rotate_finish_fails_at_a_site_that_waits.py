"""Arden has restarted and is cut off, so it cannot yet tell whose revocations may stand, and still takes Brisk's
earlier node keys. `rotate --finish` must not succeed then, and must once the sites have met."""

import time

from rig import CLUSTER, A, check, dev, kill, run, start, up, verdict

up(sites="arden,brisk")
kill(*A[:2])
dev("partition", "arden")
start(*A[:2])
rotate = ["plait", "admin", "rotate", CLUSTER, "brisk-0"]
run(*rotate, check=True)
finish = run(*rotate, "--finish")
check(
    "while Arden waits", finish.returncode == 1 and "arden-0 did not confirm" in finish.stderr, finish.stderr
)
dev("heal")
time.sleep(5)
finish = run(*rotate, "--finish")
check("after the heal", finish.returncode == 0, finish.stdout + finish.stderr)
verdict("`rotate --finish` to succeed only where the earlier key is shut out")
