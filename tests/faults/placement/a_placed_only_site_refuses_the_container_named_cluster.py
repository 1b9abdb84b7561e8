"""An ordinary container is named "cluster". A site that keeps only placed containers must refuse it.

It must not say that a file is missing, or accept its removal. In the control the container is named "clusters"."""

import sys

from rig import at, attempt, check, config, dev, refused, run, up, verdict

NAME = "clusters" if "control" in sys.argv else "cluster"
up("--rtt", "10", sites="arden,brisk")
dev("add", "dunmore", "--nodes", "2", "--placed-only")
run("plait", "--config", config("dunmore"), "health", "--wait", "60s", check=True)
put = run("plait", "put", "--flush", "-", f"{NAME}/result", input="done")
if put.returncode:
    check("the name is refused", NAME in put.stderr, put.stderr)
else:
    got = attempt(lambda: at("dunmore", NAME).exists("result"))
    check("whether the flushed file exists, at Dunmore", refused(got) or got, repr(got))
    removal = run("plait", "--config", config("dunmore"), "rm", f"{NAME}/result")
    check("plait rm at Dunmore", removal.returncode, f"exit {removal.returncode} {removal.stderr}")
verdict('"access denied", with the names of the sites')
