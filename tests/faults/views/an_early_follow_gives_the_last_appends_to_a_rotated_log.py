"""An early session follows another site's log. While it is busy the log gets a line and is renamed, and a new one
begins. It must give that line. In the control the session is an ordinary one."""

import sys

from rig import at, check, up, verdict

up("--rtt", "20", sites="arden,brisk")
writer = at()
writer.append("log", b"1\n")
reader = at("brisk", early="control" not in sys.argv)
reader.wait_for(writer.token())
follower = reader.follow("log", timeout=2)
given = next(follower)
writer.append("log", b"2\n")
writer.rename("log", "log.1")
writer.append("log", b"3\n")
reader.wait_for(writer.token())
given += b"".join(follower)
check("the follower", given == b"1\n2\n3\n", repr(given))
verdict("each line once")
