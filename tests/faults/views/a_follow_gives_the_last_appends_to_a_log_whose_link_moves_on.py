"""`current` is a link to the day's log, as with cronolog or rotatelogs. The writer appends a last line,
and points the link at a new file. The old file stays. A follower whose consumer was busy for a second must
still get that line. In the control it has the line before the link moves."""

import sys
import time

from rig import at, attempt, check, refused, up, verdict

up()
s = at()
s.append("monday", b"1\n")
s.symlink("monday", "current")
s.publish()
chunks = at().follow("current", timeout=2)
given = next(chunks)
s.append("monday", b"2\n")
s.publish()
given += next(chunks) if "control" in sys.argv else b""
s.append("tuesday", b"3\n")
s.symlink("tuesday", "new")
s.rename("new", "current")
s.publish()
time.sleep(1.2)
rest = attempt(lambda: b"".join(chunks))
check("follow", refused(rest) or given + rest == b"1\n2\n3\n", f"{given!r}, then {rest!r}")
verdict("each append once")
