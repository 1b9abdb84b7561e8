"""A file changes after its first 256 KiB, and keeps its size and mtime, as with a tool that restores times. A
repeated `plait cp -r` sends what has changed: if it succeeds, the copy must have the new bytes. In the
control the mtime moves."""

import os
import sys

from rig import TMP, at, check, run, up, verdict

CONTROL = "control" in sys.argv
up()
(source := TMP / "source").mkdir()
(file := source / "matrix").write_bytes(old := os.urandom(1 << 20))
os.utime(file, ns=(times := (1_700_000_000_123_456_789,) * 2))
run("plait", "cp", "-r", source, "plait://c/copy", check=True)
file.write_bytes(new := old[: 512 << 10] + os.urandom(512 << 10))
if not CONTROL:
    os.utime(file, ns=times)
code = run("plait", "cp", "-r", source, "plait://c/copy").returncode
is_new = at().get("copy/matrix") == new
check("the repeated copy", code or is_new, f"exit code {code}, has the new bytes: {is_new}")

verdict("the new bytes")
