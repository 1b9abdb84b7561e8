# also: slow
"""Arden's clocks are ahead when Brisk is taken away. Brisk is later restored to before that, and takes a put while cut off.

Only its old copies have the file, so `plait lost` there must list it. In the control all clocks are right.
With `slow`, the clocks of the restored site and its job are behind instead."""

import os
import shutil
import sys
import time

from rig import CLUSTER, TMP, A, B, at, check, config, dev, kill, now, run, start, up, verdict, wrong_clock

ARDEN, BRISK = A[:2], B[:2]


def place(sites):
    run("plait", "admin", "place", CLUSTER, "genomes", "--sites", sites, check=True)


def at_brisk_until(text, seconds, *args):
    end = now() + seconds
    while text not in (done := run("plait", "--config", config("brisk"), *args)).stdout and now() < end:
        time.sleep(0.3)
    return done


up("--rtt", "10", sites="arden,brisk")
place("arden,brisk")
with at("brisk", "genomes") as session:
    session.put("first", b"1")
    session.flush()
kill(*BRISK)
for node in BRISK:
    shutil.copytree(CLUSTER / node, TMP / "backup" / node, ignore=shutil.ignore_patterns("pid", "log"))
dev("up")

kill(*ARDEN)
start(*ARDEN, **({} if sys.argv[1:] else wrong_clock("+1h")))
with at("arden", "genomes") as session:
    session.get("first")
    session.put("second", b"2")
    session.flush()
place("arden")

kill(*BRISK)
for node in BRISK:
    shutil.rmtree(CLUSTER / node / "data")
shutil.copytree(TMP / "backup", CLUSTER, dirs_exist_ok=True)
dev("partition", "brisk")
clock = wrong_clock("-1h") if "slow" in sys.argv else {}
start(*BRISK, **clock)
job = f"import plait; (it := plait.connect({config('brisk')!r}, 'genomes')).put('result', b'the only copy'); it.abort()"
run(sys.executable, "-c", job, env={**os.environ, **clock}, check=True)
dev("heal")
assert "OLD COPIES" in at_brisk_until("OLD COPIES", 60, "status").stdout, "Brisk keeps no old copies"

done = at_brisk_until("result", 20, "lost", "genomes")
got = f"exit {done.returncode}, {done.stdout + done.stderr or 'nothing'}"
check("plait lost at Brisk", "result" in done.stdout, got)
verdict("the acknowledged file to be listed")
