"""Running jobs hold `flock` locks in a mount. A machine of their site dies, and the operator replaces it as
the manual says: `grow`, `apply`, `drain`, `remove`. That happens up to three times. Variant: `grow` (nothing
fails; three machines are added and taken away again). The holders are alive and in touch throughout, so they
must keep their locks: their writes are saved, and another mount cannot lock the files. The control restarts
the dead node instead."""

import fcntl
import os
import sys
import time

from rig import CLUSTER, TMP, A, attempt, check, config, dev, kill, mount, refused, run, start, up, verdict

YES = ["--yes"] if "--yes" in run("plait", "admin", "remove", "--help", check=True).stdout else []
up(nodes=3)
mine, theirs = mount("c", TMP / "mine"), mount("c", TMP / "theirs")
files = [os.open(mine / f"f{k}", os.O_CREAT | os.O_RDWR) for k in range(100)]
for file in files:
    fcntl.flock(file, fcntl.LOCK_EX)


def failures():
    return [
        it for file in files if refused(it := attempt(lambda: (os.write(file, b"line\n"), os.fsync(file))))
    ]


def replace(old, count):
    new = dev("add", "arden", "--nodes", str(count)).split()
    run("plait", "admin", "apply", CLUSTER, check=True)
    failures()
    for node in old or new:
        run("plait", "admin", "drain", CLUSTER, node, "--wait", check=True)
        run("plait", "admin", "remove", CLUSTER, node, *YES, check=True)


check("writes before (control)", not failures(), "saved")
for node in A[1:] if "grow" in sys.argv else A[1:2] + ["arden-3", "arden-4"] * ("control" not in sys.argv):
    if "grow" not in sys.argv:
        kill(node)
        time.sleep(4)
        check("writes with one node down (control)", not failures(), "saved")
    if "control" in sys.argv:
        start(node)
    else:
        replace(*(([], 3) if "grow" in sys.argv else ([node], 1)))
    run("plait", "--config", config(), "health", "--strict", "--wait", "60s", check=True)
    if failures():
        break
time.sleep(12)

failed = failures()
check("holders whose writes fail", not failed, f"{len(failed)} of {len(files)} {failed[:1]}")
other = attempt(lambda: (mine / "unrelated").write_text("x"))
check("a write to an unlocked file in that mount", not refused(other), other)
take = lambda k: fcntl.flock(os.open(theirs / f"f{k}", os.O_RDWR), fcntl.LOCK_EX | fcntl.LOCK_NB)
taken = sum(not refused(attempt(lambda: take(k))) for k in range(len(files)))
check("locks that another mount takes from their live holders", taken == 0, f"{taken} of {len(files)}")

verdict("locks to outlast a change of the site's machines")
