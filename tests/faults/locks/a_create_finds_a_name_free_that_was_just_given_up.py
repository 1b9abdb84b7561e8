"""One job gives up a name, by Python's `rename` or by a mount's `unlink`. Once that has returned, another job
at the site creates the name with `create`. It is the only creator, so it must succeed. In the control it
first waits for the site's token."""

import os
import sys

from rig import at, attempt, check, mount, refused, up, verdict

TURNS = 30
up(nodes=3)
first, second = at(), at()
first.put("f", b"")
first.publish()
top = mount("c")
ways = {
    "rename": lambda name: first.rename(name, f"{name}.old"),
    "unlink": lambda name: os.unlink(top / name),
}
for way, give_up in ways.items():
    failures = []
    for k in range(TURNS):
        name = f"{way}{k}.lock"
        (top / name).touch(exist_ok=False)
        first.wait_for(second.site_token())
        give_up(name)
        if "control" in sys.argv:
            second.wait_for(second.site_token())
        outcome = attempt(lambda: second.create(name, b"mine"))
        failures += [repr(outcome)] * refused(outcome)
    check(f"creations that failed after {way}", not failures, f"{len(failures)} of {TURNS} {failures[:1]}")
verdict("the only creator of a free name to succeed")
