"""A sparse file is 4 bytes short of the largest size, 2^60. A program appends 10 bytes to it, in a mount and
from Python. Each append must be refused, or be readable as far as it reported success. Control: the file is
1,000 bytes short of the limit."""

import os
import sys

from rig import at, attempt, check, mount, refused, up, verdict

SIZE, RECORD = 2**60 - (1000 if "control" in sys.argv else 4), b"0123456789"
up()
session = at()
for name in ("mounted", "python"):
    session.truncate(name, SIZE)
session.publish()
place = mount("c")


def in_mount():
    file = os.open(place / "mounted", os.O_WRONLY | os.O_APPEND)
    try:
        count = os.write(file, RECORD)
        os.fsync(file)
        return count
    finally:
        os.close(file)


for name, append in (
    ("mounted", in_mount),
    ("python", lambda: session.append("python", RECORD) or len(RECORD)),
):
    count = attempt(append)
    session.wait_for(session.site_token())
    got = attempt(lambda: session.get(name, SIZE, 100))
    size = attempt(lambda: session.stat(name).size - SIZE)
    check(
        f"the {name} append",
        refused(count) or got == RECORD[:count],
        f"result {count!r}, grown by {size}, bytes {got!r}",
    )
verdict("a refusal, or the bytes")
