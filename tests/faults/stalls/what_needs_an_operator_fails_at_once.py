# timed
"""A site of three loses power, and one node stays away. Renames and a mount's files work at their usual speed from the start.
After 10 s, what needs that node fails at once and names the command, and so does `plait health`. That command ends it."""

import time

from rig import CLUSTER, A, at, check, kill, mount, now, refused, run, start, timed, up, verdict

up(sites="arden,brisk", nodes=3)
with at() as session:
    session.put("before", b"x")
    session.flush()
kill(*A)
start(*A[:2])
began = now()
run("plait", "health", "--wait", "60s", check=True)
root, session = mount("c"), at()


def job(name):
    session.put(f"{name}/part", b"x")
    session.rename(name, f"{name}-done")
    (root / name).write_bytes((root / f"{name}-done/part").read_bytes())
    (root / name).rename(root / f"{name}-copy")


def works(name):
    seconds, outcome = timed(lambda: job(name))
    check(f"the {name} job", not refused(outcome) and seconds < 3, f"{outcome!r} after {seconds:.1f} s")


works("first")
time.sleep(max(0, began + 13 - now()))
seconds, outcome = timed(lambda: session.create("new", b"x"))
check("a creation", "admin vouch" in str(outcome) and seconds < 3, f"{outcome!r} after {seconds:.1f} s")
seconds, outcome = timed((root / "dir").mkdir)
check("mkdir", refused(outcome) and seconds < 3, f"{outcome!r} after {seconds:.1f} s")
health = run("plait", "health")
check("health", health.returncode == 1 and "admin vouch" in health.stderr, health.stderr)
works("second")
run("plait", "admin", "vouch", CLUSTER, "arden", check=True)
seconds, outcome = timed((root / "dir").mkdir)
check("mkdir after that", not refused(outcome) and seconds < 3, f"{outcome!r} after {seconds:.1f} s")
check("health after that", run("plait", "health").returncode == 0, "passes")
verdict("prompt answers beside an absent node")
