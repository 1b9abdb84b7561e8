# xfail
"""Brisk appends to a file and closes it, while Arden links it in a partition. Once Arden shows that line, Python deletes
the first name. After a `touch` the other must have the line.
Control: a mount removes the name."""

import os
import sys

from rig import TMP, at, check, dev, mount, up, verdict


def meet():
    for token in [session.token(), *(os.getxattr(top, "user.plait.token").decode() for top in (near, far))]:
        session.wait_for(token, timeout=60)
        for top in (near, far):
            os.getxattr(top, f"user.plait.after.{token}")


up(sites="arden,brisk")
session = at()
session.put("work", b"head\n")
near, far = (mount("c", TMP / site, site) for site in ("arden", "brisk"))
meet()
dev("partition", "brisk")
os.link(near / "work", near / "result")
with open(far / "work", "ab") as file:
    file.write(b"line\n")
dev("heal")
meet()
check("the first name (control)", session.get("work") == b"head\nline\n", session.get("work"))
(near / "work").unlink() if "control" in sys.argv else session.delete("work")
meet()
os.utime(near / "result")
meet()
check("the name that stays", session.get("result") == b"head\nline\n", session.get("result"))
verdict("the line under the name that stays")
