"""A program has a file open for writing while another in its mount calls `truncate` on the path. Once that has
returned, another mount saves the file. The truncation came first, so it must not cut that."""

import os

from rig import TMP, attempt, check, mount, up, verdict

up("--threads", "1", nodes=3)
one, two = mount("c", TMP / "a"), mount("c", TMP / "b")
late, cut = 0, []
for name in map(str, range(40)):
    (one / name).write_text("old")
    file = os.open(one / name, os.O_WRONLY | os.O_APPEND)
    os.truncate(one / name, 0)
    late += (two / name).stat().st_size > 0
    (two / name).write_text("saved")
    attempt(lambda file=file: os.close(file))
    if (found := (two / name).read_text()) != "saved":
        cut.append(found)
check("truncations of 40 that the other mount did not show", not late, late)
check("saves that they cut", not cut, cut)
verdict("the truncation, and then the save")
