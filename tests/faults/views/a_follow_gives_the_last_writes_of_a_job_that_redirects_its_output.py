"""A job in a mount writes its log as `job > log` does, in order and without O_APPEND. The log is then
renamed, or the job runs again and `>` empties it. A follower that has had the first line must get the last
one too, as it does with `>>` and `mv`. In the control the follower has the last line before the log
ends."""

import os
import sys
import time

from rig import at, attempt, check, mount, refused, sh, up, verdict

CONTROL = "control" in sys.argv
up()
with at() as s:
    s.put("x", b"")
m = mount("c")
for k, (name, flags, end) in enumerate(
    [
        ("`>>`, then mv (control)", os.O_APPEND, "mv $0 $0.1; echo 3 > $0"),
        ("`>`, then mv", os.O_TRUNC, "mv $0 $0.1; echo 3 > $0"),
        ("`>`, then rm", os.O_TRUNC, "rm $0; echo 3 > $0"),
        ("`>>`, then a new `>`", os.O_APPEND, "echo 3 > $0"),
    ]
):
    log = os.open(m / f"log{k}", os.O_WRONLY | os.O_CREAT | flags)
    os.write(log, b"1\n")
    os.fsync(log)
    chunks = at().follow(f"log{k}", timeout=2)
    given = next(chunks)
    os.write(log, b"2\n")
    os.close(log)
    given += next(chunks) if CONTROL else b""
    time.sleep(0.5)  # The consumer works on its chunk.
    sh(end.replace("$0", f"log{k}"), cwd=m, check=True)
    time.sleep(0.3)
    rest = attempt(lambda: b"".join(chunks))
    check(name, refused(rest) or given + rest == b"1\n2\n3\n", f"{given!r}, then {rest!r}")
verdict("each line once")
