# also: site
"""Two sites show a directory. While they are cut off from each other, one makes it private and labels it. A
step at the other then makes sure that it exists, with `Session.mkdir`, of which the manual says that a
directory "that is there keeps its attributes". After the heal the directory must be private and labelled.
Variant `site`: one healthy site, where the `mkdir` starts 2 ms after the other call has returned. Control:
the step only looks."""

import sys
import threading
import time

from rig import at, attempt, check, dev, leave, up, verdict

threading.Timer(200, leave, (2, "expected the experiment to end; got a call that hangs")).start()
CONTROL = "control" in sys.argv
WANTED = ("0o700", {"consent": "restricted"})


def attributes(session, path):
    stat = session.stat(path)
    return oct(stat.mode), stat.meta


if "site" in sys.argv:
    up(nodes=3)
    owner, step, lost = at(), at(), 0
    for k in range(100):
        owner.mkdir(f"d{k}")
        step.wait_for(owner.token())
        owner.set_attrs(f"d{k}", WANTED[1], mode=0o700)
        time.sleep(0.002)
        step.stat(f"d{k}") if CONTROL else step.mkdir(f"d{k}")
        owner.wait_for(step.token())
        lost += attributes(owner, f"d{k}") != WANTED
    check("acknowledged changes that mkdir undid", lost == 0, f"{lost} of 100")
    verdict("mode 700 and the label")

up(sites="arden,brisk")
owner = at()
owner.mkdir("cohort")
step = at("brisk", after=owner.token())
dev("partition", "arden")
owner.set_attrs("cohort", WANTED[1], mode=0o700)
owner.publish()
time.sleep(1.5)
if CONTROL:
    step.stat("cohort")
else:
    attempt(lambda: step.mkdir("cohort"))
dev("heal")
owner.wait_for(step.site_token(), timeout=60)
check("the directory", attributes(owner, "cohort") == WANTED, attributes(owner, "cohort"))
verdict("mode 700 and the label")
