# also: append
"""At one healthy site a job opens a file, makes it private with fchmod, writes a secret and closes it. Another process renames the
job's directory meanwhile. The secret must not be in a file that others may read. Control: the directory is copied."""

import os
import sys
import threading
import time

from rig import at, attempt, check, mount, up, verdict

CONTROL = "control" in sys.argv
up(nodes=3)
place, session = mount("c"), at()


def job(path):
    fd = os.open(path, os.O_WRONLY | (os.O_APPEND if "append" in sys.argv else 0))
    try:
        os.fchmod(fd, 0o600)
        os.write(fd, b"SECRET")
    finally:
        os.close(fd)


exposed = []
for k in range(10):
    session.put_many([(f"run{k}/a", b"public")] + [(f"run{k}/f{n}", b"x") for n in range(5000)])
    session.publish()
    time.sleep(0.1)
    (
        mover := threading.Thread(
            target=session.copy if CONTROL else session.rename, args=(f"run{k}", f"done{k}")
        )
    ).start()
    time.sleep(0.015 + 0.007 * k)
    outcome = attempt(lambda: job(place / f"run{k}/a"))
    mover.join()
    session.publish()
    if b"SECRET" in session.get(f"done{k}/a") and (mode := session.stat(f"done{k}/a").mode) != 0o600:
        exposed.append((oct(mode), outcome))
check("secrets in open files (mode, the job's error)", not exposed, f"{len(exposed)} of 10: {exposed}")
verdict("none")
