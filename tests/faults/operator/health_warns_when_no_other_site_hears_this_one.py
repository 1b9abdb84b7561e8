"""Nothing that Arden sends reaches Brisk, though Arden still hears Brisk. So every flush at Arden fails.

`health --strict` there must not pass. In the control the link is down both ways."""

import sys

from rig import check, dev, run, up, verdict

up("--rtt", "10", sites="arden,brisk")
run("plait", "put", "--flush", "-", "c/first", input="1", check=True)
dev("partition", "arden", "brisk", *([] if "control" in sys.argv else ["--one-way"]))
flush = run("plait", "put", "--flush", "--timeout", "7", "-", "c/second", input="2")
check("the flush fails (control)", flush.returncode, flush.stderr)
health = run("plait", "health", "--strict", "--max-lag", "3s")
check("health after 7 s", health.returncode, f"exit {health.returncode} {health.stdout} {health.stderr}")
verdict("a warning that flushes fail")
