"""One mount appends to a file and closes it. Then another mount at the site opens it and copies it with
`sendfile` until that reports the end. By close-to-open the copy must have all the bytes. The second mount
hears from its node 50 ms late, so that the outcome does not depend on the machine's speed. Control: the copy
is made with `read`."""

import os
import sys
import threading
import time

from rig import TMP, attempt, check, leave, mount, refused, up, verdict
from routes import slow_client_file

threading.Timer(200, leave, (2, "expected the experiment to end; got a call that hangs")).start()
CONTROL = "control" in sys.argv
ROUNDS = 20


up(nodes=3)
writer, reader = mount("c", TMP / "a"), mount("c", TMP / "b", slow_client_file())
for k in range(ROUNDS):
    (writer / f"{k}").write_bytes(b"a" * 100)
short = 0
for k in range(ROUNDS):
    # A mount keeps its answers for longest once nobody has written for a while.
    (reader / f"{k}").read_bytes()
    time.sleep(1)
    (reader / f"{k}").read_bytes()
    with open(writer / f"{k}", "ab") as file:
        file.write(b"b" * 100)
    source = os.open(reader / f"{k}", os.O_RDONLY)
    with open(TMP / "copy", "wb", buffering=0) as copy:
        step = lambda: (
            copy.write(os.read(source, 1 << 20))
            if CONTROL
            else os.sendfile(copy.fileno(), source, None, 1 << 20)
        )
        while (outcome := attempt(step)) and not refused(outcome):
            pass
    os.close(source)
    short += not refused(outcome) and (TMP / "copy").stat().st_size != 200
check("copies without the closed append", not short, f"{short} of {ROUNDS}")
verdict("none")
