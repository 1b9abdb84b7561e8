"""A user makes an empty directory of mode 700, and copies results into it within the container. The results were written by
`put`, so their directory is implicit. The target must stay private. In the control the source directory was made by `mkdir`."""

import sys

from rig import at, attempt, check, run, up, verdict

up()
with at() as s:
    if "control" in sys.argv:
        s.mkdir("results")
    s.put("results/genotypes", b"x")
    for name in ("by-command", "by-python"):
        s.mkdir(name, 0o700)
    attempt(lambda: s.copy("results", "by-python"))
run("plait", "cp", "-r", "plait://c/results", "plait://c/by-command")
with at() as s:
    for name in ("by-command", "by-python"):
        mode = s.stat(name).mode
        check(f"the mode of {name}", not mode & 0o077, f"{mode:o}")

verdict("700")
