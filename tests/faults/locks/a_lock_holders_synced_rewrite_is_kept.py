"""A program opens a file with `O_TRUNC` and locks it. Another mount at the site saves the file and closes it. The holder
then calls `write`, `fsync` and `close`, with or without `ftruncate(0)` first.
If all succeed, the file must have its bytes. In the control the holder calls `stat` first."""

import fcntl
import os
import sys

from rig import TMP, attempt, check, mount, refused, up, verdict

up("--threads", "1", nodes=3)
one, two = mount("c", TMP / "a"), mount("c", TMP / "b")
for empties in False, True:
    wrong = []
    for number in range(20):
        name = f"{empties}{number}"
        file = os.open(one / name, os.O_WRONLY | os.O_CREAT | os.O_TRUNC)
        os.fsync(file)
        fcntl.flock(file, fcntl.LOCK_EX)
        (two / name).write_text("the other's")
        if "control" in sys.argv:
            (one / name).stat()
        saved = attempt(
            lambda: (empties and os.ftruncate(file, 0), os.write(file, b"the holder's"), os.fsync(file))
        )
        closed = attempt(lambda: os.close(file))
        if (
            not refused(saved)
            and not refused(closed)
            and (found := (two / name).read_text()) != "the holder's"
        ):
            wrong.append(found)
    check(
        f"files of 20 that lack the synced bytes, ftruncate={empties}",
        not wrong,
        f"{len(wrong)}, with {set(wrong)}",
    )
verdict("the holder's bytes, or an error")
