"""One mount rewrites a script, makes it executable and closes it. Then another mount at the site runs it. By
close-to-open it is opened as it then is, so that must work. The second mount hears from its node 50 ms late,
so that the outcome does not depend on the machine's speed. Control: a second passes first."""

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
one, two = mount("c", TMP / "a"), mount("c", TMP / "b", slow_client_file())
for k in range(ROUNDS):
    (one / f"{k}").write_text("draft\n")
failures = []
for k in range(ROUNDS):
    # A mount keeps its answers for longest once nobody has written for a while.
    (two / f"{k}").read_text()
    time.sleep(1)
    (two / f"{k}").read_text()
    with open(one / f"{k}", "w") as file:
        file.write("#!/bin/sh\n")
        os.fchmod(file.fileno(), 0o755)
    time.sleep(CONTROL)
    outcome = attempt(lambda: os.waitpid(os.posix_spawn(two / f"{k}", ["script"], {}), 0))
    if refused(outcome):
        failures.append(outcome.strerror)
check("scripts that did not start", not failures, f"{len(failures)} of {ROUNDS} {set(failures) or ''}")
verdict("none")
