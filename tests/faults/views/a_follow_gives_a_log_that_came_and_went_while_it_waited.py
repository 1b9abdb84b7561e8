"""A follower has seen its log go, and is busy for a moment. Meanwhile a new log gets a line and is renamed
too, so the path is missing before and after. It must give that line. In the control it is read before each
rename."""

import sys

from rig import at, check, up, verdict

CONTROL = "control" in sys.argv
up()
writer = at()
writer.append("log", b"1\n")
writer.publish()
follower = at().follow("log", timeout=2)
given = next(follower)
for line in 2, 3:
    writer.append("log", f"{line}\n".encode())
    writer.publish()
    given += next(follower) if CONTROL else b""
    writer.rename("log", f"log.{line}")
    writer.publish()
    given += b"" if CONTROL else next(follower, b"")
check("missing before and after", given == b"1\n2\n3\n", repr(given))
verdict("each line once")
