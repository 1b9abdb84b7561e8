"""A hard link that lacks a write in the middle, since its writer opened the file before another mount linked it."""

import contextlib
import os
import time

from _mounts import CONTROL
from rig import now


def lagging_links(first, second, session, flags):
    """Gives two names and the open files, at most five times. The control's writer syncs, so nothing lags.

    The first name has "one", "two" from a write at its end with `flags`, and an appended "three". The second lacks "two".
    """
    given, end = 0, now() + 60
    for number in range(200):
        a, b = f"a{number}", f"b{number}"
        (first / a).write_bytes(b"one\n")
        with contextlib.ExitStack() as files:
            writer = os.open(first / a, os.O_WRONLY | flags)
            files.callback(os.close, writer)
            os.link(second / a, second / b)
            appender = files.enter_context((second / b).open("ab", buffering=0))
            os.pwrite(writer, b"two\n", 4)
            if CONTROL:
                os.fsync(writer)
            while session.get(a) != b"one\ntwo\n":
                time.sleep(0.01)
            appender.write(b"three\n")
            while not (found := session.get_many([a, b]))[0].endswith(b"three\n"):
                time.sleep(0.01)
            if found[0] == b"one\ntwo\nthree\n" and (
                CONTROL or found[0] != found[1] or now() > end or number > 190
            ):
                given += 1
                yield a, b, files
        if given == 5:
            return
