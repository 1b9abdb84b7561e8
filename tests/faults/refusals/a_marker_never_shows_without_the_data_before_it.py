"""A program fills a small site through a mount. It ignores `ENOSPC`, and then marks its output as complete:
it makes `done`, and removes `incomplete`. A marker never shows before data that was written earlier: if
either shows, the file must have all bytes for which `write` reported success. Control: the site has room."""

import os
import sys
import threading
import time

from rig import at, attempt, check, leave, mount, refused, up, verdict

threading.Timer(200, leave, (2, "expected the experiment to end; got a call that hangs")).start()
CONTROL = "control" in sys.argv

up(*([] if CONTROL else ["--space-limit=32MiB"]))
place = mount("c")
(place / "incomplete").touch()
file, accepted = os.open(place / "data", os.O_WRONLY | os.O_CREAT | os.O_TRUNC), 0
for _ in range(200):
    outcome = attempt(lambda: os.write(file, os.urandom(256 << 10)))
    if refused(outcome):
        break
    accepted += outcome
attempt((place / "done").touch)
attempt((place / "incomplete").unlink)
attempt(lambda: os.close(file))
time.sleep(2)
with at() as session:
    marks = ["done is there"] * session.exists("done") + ["incomplete is gone"] * (
        not session.exists("incomplete")
    )
    size = session.stat("data").size if session.exists("data") else 0
check("the data", not marks or size >= accepted, f"{marks}, with {size} of {accepted} accepted bytes")
verdict("no marker, or all the data")
