"""A program has a file open with `O_APPEND`, and overwrites its header with `pwritev2` and `RWF_NOAPPEND`.
The bytes must go to that offset, as on a local disk, or the call must fail. Needs Linux 6.9 or later.
Control: the file is open without `O_APPEND`."""

import os
import sys
import threading

from rig import TMP, attempt, check, leave, mount, refused, up, verdict

threading.Timer(200, leave, (2, "expected the experiment to end; got a call that hangs")).start()
CONTROL = "control" in sys.argv

RWF_NOAPPEND = 0x20


def overwrite(path):
    path.write_text("0123456789")
    file = os.open(path, os.O_WRONLY | (0 if CONTROL else os.O_APPEND))
    outcome = attempt(lambda: os.pwritev(file, [b"XX"], 0, RWF_NOAPPEND))
    os.close(file)
    return outcome, path.read_text()


outcome, found = overwrite(TMP / "local")
check("a local file (control)", found == "XX23456789", f"{found} after {outcome!r}")
up(nodes=3)
outcome, found = overwrite(mount("c") / "file")
check("the file", found == ("0123456789" if refused(outcome) else "XX23456789"), f"{found} after {outcome!r}")
verdict("XX23456789, or an error")
