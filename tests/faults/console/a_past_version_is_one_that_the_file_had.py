"""Brisk replaces Arden's file, and Arden reads it and appends. Every version that the console offers must be one that a site showed.
In the control Arden replaces it itself."""

import sys
import time

from _console import versions
from rig import at, check, up, verdict

up(sites="arden,brisk")
arden, other = at("arden"), at("arden" if "control" in sys.argv else "brisk")
for session, data in (arden, b"A\n"), (other, b"BBBB\n"):
    session.put("f", data)
    time.sleep(2)
arden.wait_for(other.token())
assert arden.get("f") == b"BBBB\n"
arden.append("f", b"later\n")
arden.publish()
found = versions("f")
check("the versions", set(found) <= {b"A\n", b"BBBB\n", b"BBBB\nlater\n"}, found)
verdict("only versions that the file had")
