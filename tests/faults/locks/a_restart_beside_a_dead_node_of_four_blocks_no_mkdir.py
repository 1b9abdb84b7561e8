"""Of four nodes one is dead, and another is restarted cleanly. `control`: no restart."""

import sys
import time

from rig import at, attempt, check, dev, kill, refused, start, threads, up, verdict

up(nodes=4)
s = at()
s.create("first", b""), s.publish()
kill("arden-3")
time.sleep(1)
if "control" not in sys.argv:
    dev("stop", "arden-0"), start("arden-0")
# A restarted node votes only a lease after it is first asked.
s = at(timeout=3)
threads(lambda k: attempt(lambda: s.create(f"early{k}", b"")), 20)
time.sleep(12)
s = at(timeout=6)
s.put("plain", b"x"), s.publish()
check("the site writes and reads (control)", at().get("plain") == b"x", "yes")
outcomes = {}
threads(lambda k: outcomes.update({k: attempt(lambda: s.create(f"n{k}", b""))}), 20)
failed = [it for it in outcomes.values() if refused(it)]
check("new names", not failed, f"{len(failed)} of 20 failed {failed[:1]}")
verdict("exclusive creation to go on")
