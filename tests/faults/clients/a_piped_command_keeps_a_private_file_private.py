"""`plait put` gives a file no rights that "the old file denied to others", and `plait append` makes a private file under umask
077. Both must still hold when the command has been reading its pipe for a while: the old file is made private a second before
the put's input ends, and the private log is rotated under the append. In the control both commands start afterwards."""

import subprocess
import sys
import time

from rig import at, check, spawn, up, verdict

CONTROL = "control" in sys.argv
up()


def piped(verb, path, umask, meanwhile):
    def begin():
        return spawn(["plait", verb, "-", f"c/{path}"], stdin=subprocess.PIPE, bufsize=0, umask=umask)

    command = begin()
    command.stdin.write(b"patient 1\n")
    time.sleep(1.5)
    if CONTROL:
        command.communicate()
    with at() as session:
        meanwhile(session)
    command = begin() if CONTROL else command
    time.sleep(1)
    command.communicate(b"patient 2\n")
    mode = None if command.returncode else at().stat(path).mode
    check(f"the mode after {verb}", mode in (None, 0o600), mode and oct(mode))


def rotate(session):
    assert session.stat("log").mode == 0o600
    session.rename("log", "log.1")


with at() as session:
    session.put("table", b"public\n")
piped("put", "table", 0o022, lambda session: session.set_attrs("table", mode=0o600))
piped("append", "log", 0o077, rotate)

verdict("mode 600, or a failure")
