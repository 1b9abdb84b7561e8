# also: rename
"""A closed append to one name of a hard link stays there when another site removes or renames the other name.

The name had missed an earlier append, since two sites linked and appended at once. In the control it had missed none.
"""

import os
import sys
import time

from rig import TMP, at, check, dev, mount, up, verdict

SITES = "arden", "brisk"

up(sites=",".join(SITES))
arden, brisk = places = [mount("c", TMP / site, site) for site in SITES]


def meet():
    for token in [os.getxattr(place, "user.plait.token").decode() for place in places]:
        for place in places:
            os.getxattr(place, f"user.plait.after.{token}")


def append(path, line):
    with open(path, "ab") as file:
        file.write(line)


append(arden / "a", b"one\n")
meet()
dev("partition", "arden")
os.link(arden / "a", arden / "b")
if "control" in sys.argv:
    dev("heal")
    meet()
append(brisk / "a", b"two\n")
dev("heal")
meet()

dev("partition", "arden")
append(brisk / "b", b"three\n")
time.sleep(1)  # What follows sorts later.
os.rename(arden / "a", arden / "c") if "rename" in sys.argv else os.unlink(arden / "a")
dev("heal")
meet()

session = at()
session.wait_for(session.site_token())
print({it.path: session.get(it.path) for it in session.list()}, session.lost())
check("the name that was appended to", (found := session.get("b")) == b"one\ntwo\nthree\n", found)
verdict("all three lines")
