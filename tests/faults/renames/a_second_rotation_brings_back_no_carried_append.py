"""Two sites each begin one log while they cannot hear each other. At Arden a job appends a line through an open file
and closes it; then the log is rotated, with that line. After the heal the log is rotated again. No write is late, so
the line must be in the first rotated file only. Control: Brisk does not begin the log."""

import sys

import fsspec
from rig import at, check, config, dev, up, verdict

up(sites="arden,brisk")
near, far = at(), at("brisk")
dev("partition", "arden")
if "control" not in sys.argv:
    far.append("log", b"brisk\n")
near.append("log", b"header\n")
near.publish()
with fsspec.open("plait://c/log", "ab", config=config()) as file:
    file.write(b"result\n")
near.rename("log", "log.1")
dev("heal")
near.wait_for(far.token())
near.append("log", b"more\n")
near.rename("log", "log.2")
holders = [it.path for it in near.list("") if b"result" in near.get(it.path)]
check("the files with the line", holders == ["log.1"], holders)
verdict("the first rotated file")
