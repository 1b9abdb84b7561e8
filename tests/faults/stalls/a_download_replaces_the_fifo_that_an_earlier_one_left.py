"""A pipeline's `reads` is a FIFO at first, and later a file. A script fetches it into a directory both times,
with the same `plait cp -r plait://c/reads out/`. The second copy must end, with the file or an error.
Control: it is an empty file at first."""

import os
import subprocess
import sys

from rig import TMP, at, check, run, spawn, up, verdict

up()
(source := TMP / "source").mkdir()
(out := TMP / "out").mkdir()
(source / "reads").touch() if "control" in sys.argv else os.mkfifo(source / "reads")
with at() as session:
    session.upload(source, "run")
fetch = ["plait", "cp", "-r", "--timeout", "5", "plait://c/run/reads", f"{out}/"]
run(*fetch, check=True)
with at() as session:
    session.put("run/reads", b"ACGT\n")
second = spawn(fetch)
try:
    got = f"exit code {second.wait(45)}"
except subprocess.TimeoutExpired:
    got = "still runs after 45 s"
check("the second copy", second.poll() is not None and (second.poll() or (out / "reads").is_file()), got)
verdict("the file or an error")
