"""Two sites that cannot hear each other each make a snapshot called "freeze", and both are told that it
worked. After the link is back, each creator's name for its snapshot must still give its bytes, or fail; and
one creator's delete by that name must not destroy the other's snapshot, which is then opened by `NAME~ID`. In
the control the names differ."""

import sys
import time

from rig import at, attempt, check, dev, refused, up, verdict

up(sites="arden,brisk")
arden, brisk = at("arden"), at("brisk")
dev("partition", "arden")
made = {}
for session in (arden, brisk):
    session.put("result", session.site.encode())
    name = session.site if "control" in sys.argv else "freeze"
    made[session.site] = attempt(lambda: session.create_snapshot(name))
    time.sleep(0.1)
dev("heal")
for one, other in ((arden, brisk), (brisk, arden)):
    one.wait_for(other.token())
if any(map(refused, made.values())):
    check("one creation was refused", True, made)
else:
    got = attempt(lambda: brisk.snapshot(made["brisk"].name).get("result"))
    check("brisk's snapshot, by the name that it was given", refused(got) or got == b"brisk", got)
    attempt(lambda: arden.delete_snapshot(made["arden"].name))
    left = [arden.snapshot(it.full_name).get("result") for it in arden.snapshots()]
    check("snapshots after arden deleted its own", b"brisk" in left, left)
verdict("a snapshot's name keeps its bytes, and only its own delete removes it")
