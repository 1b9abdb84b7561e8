"""A file that is older than history's length is replaced. The console must offer what it held until then. In the control it is young."""

import sys
import time

from _console import versions
from rig import at, check, up, verdict

up("--retention", "5s", "--history", "20s")
session = at()
session.put("f", b"old")
for _ in range(1 if "control" in sys.argv else 60):
    session.put("other", b"x")
    time.sleep(1)
session.put("f", b"new")
session.publish()
with session.at("500ms ago") as past:
    assert past.get("f") == b"old"
found = versions("f")
check("the versions", b"old" in found, found)
verdict("the old bytes among them")
