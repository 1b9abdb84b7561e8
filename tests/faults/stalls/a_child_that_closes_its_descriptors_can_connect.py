"""A program that has used Plait forks a daemon, which closes the descriptors that it inherited and opens a log, as `python-daemon` does.
The child must be able to open a session of its own. In the control it closes nothing."""

import os
import sys

from rig import TMP, at, check, up, verdict

up()
with at() as s:
    s.put("parent", b"x")


def daemon():
    if "control" not in sys.argv:
        os.closerange(3, 4096)
    log = open(TMP / "log", "w")
    try:
        with at() as own:
            own.put("child", b"x")
        log.write("saved")
    except BaseException as error:
        log.write(repr(error))
    log.close()
    os._exit(0)


if not (child := os.fork()):
    daemon()
os.waitpid(child, 0)
check("the child's write", at().exists("child"), (TMP / "log").read_text())

verdict("saved")
