"""A program opens x with O_TRUNC, or creates it. After that call has returned, another mount saves a new x by `mv tmp x`, and after that
the program writes and closes. The new x must stay. No fault: the first mount is idle, and then also copies a large file.

With `control`, the program calls `fsync` right after its `open`."""

import os
import sys
import threading
import time

from rig import TMP, at, attempt, check, mount, up, verdict

up(nodes=3)
with at() as session:
    session.put("first", b"")
one, two, done = mount("c", TMP / "one"), mount("c", TMP / "two"), threading.Event()


def copy():
    block = os.urandom(1 << 20)
    with open(one / "large", "wb", buffering=0) as file:
        for _ in range(24):
            file.write(block)


def trial(x, flag, is_busy):
    flag == "O_TRUNC" and (two / x).write_bytes(b"old")
    (two / "tmp").write_bytes(b"saved by the other mount")
    (two / "tmp").chmod(0o600)
    copier = threading.Thread(target=copy if is_busy else None)
    copier.start()
    time.sleep(0.02)
    file = os.open(one / x, os.O_WRONLY | getattr(os, flag))
    "control" in sys.argv and os.fsync(file)
    os.rename(two / "tmp", two / x)
    outcomes = attempt(lambda: os.write(file, b"stale")), attempt(lambda: os.close(file))
    copier.join()
    return (two / x).read_bytes(), oct((two / x).stat().st_mode & 0o777), outcomes


for flag, is_busy, count in (("O_TRUNC", False, 60), ("O_TRUNC", True, 15), ("O_CREAT", False, 40)):
    wrong = [
        it
        for n in range(count)
        if (it := trial(f"x{count}.{n}", flag, is_busy))[0] != b"saved by the other mount"
    ]
    check(
        f"{flag}: files destroyed by {'a busy' if is_busy else 'an idle'} mount",
        not wrong,
        f"{len(wrong)} of {count} {wrong[:1]}",
    )
verdict("a write through an open file to land in no other file")
