"""A program has a file open with `O_APPEND` while another mount saves it with `O_TRUNC`. It then cuts the file to four
bytes and appends. If that, `fsync` and `close` succeed, the file must be cut. In the control it calls `stat` first."""

import os
import sys

from rig import TMP, attempt, check, mount, refused, up, verdict

up("--threads", "1", nodes=3)
one, two = mount("c", TMP / "a"), mount("c", TMP / "b")
wrong = []
for name in map(str, range(20)):
    (one / name).write_text("head old")
    file = os.open(one / name, os.O_RDWR | os.O_APPEND)
    (two / name).write_text("head saved")
    if "control" in sys.argv:
        (one / name).stat()
    saved = attempt(lambda: (os.ftruncate(file, 4), os.write(file, b" new"), os.fsync(file)))
    closed = attempt(lambda: os.close(file))
    if not refused(saved) and not refused(closed) and (found := (one / name).read_text()) != "head new":
        wrong.append(found)
check("files of 20 that were not cut", not wrong, f"{len(wrong)}, with {set(wrong)}")
verdict("'head new', or an error")
