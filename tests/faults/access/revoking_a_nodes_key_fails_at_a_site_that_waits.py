"""Arden has restarted and is cut off, so it still takes a node's earlier key that it is told to revoke.
`revoke --key` must not succeed then, and must once the sites have met. A client's key is shut out at once."""

import base64
import re
import subprocess
import time

from rig import CLUSTER, A, at, check, config, dev, kill, run, spawn, start, up, verdict

BEFORE_THE_KEY = bytes.fromhex("302a300506032b6570032100")

up(sites="arden,brisk")
file = CLUSTER / "brisk-0/node.pem"
earlier = file.read_text()
certificate = base64.b64decode(re.search(r"BEGIN CERTIFICATE-+([^-]+)", earlier)[1])
key = certificate.partition(BEFORE_THE_KEY)[2][:8].hex()
run("plait", "admin", "rotate", CLUSTER, "brisk-0", check=True)
run("plait", "credential", CLUSTER, "arden", "kim", "--write", "c", check=True)
time.sleep(2)
kill(*A[:2])
dev("partition", "arden")
start(*A[:2])

revoke = ["plait", "admin", "revoke", CLUSTER]
done = run(*revoke, "--key", key, "--unlisted")
check("while Arden waits", done.returncode == 1 and "arden-0 did not confirm" in done.stderr, done)
done = run(*revoke, "--file", config("arden.kim"))
check("a client's key meanwhile", done.returncode == 0, done)
dev("heal")
time.sleep(5)
done = run(*revoke, "--key", key, "--unlisted")
check("after the heal", done.returncode == 0, done)

kill("brisk-0")
file.write_text(earlier)
spawn(["plait", "node", "--config", CLUSTER / "brisk-0/node.toml"], stderr=subprocess.DEVNULL)
time.sleep(6)
is_up = next(node["up"] for node in at("brisk").status()["nodes"] if node["name"] == "brisk-0")
check("the node with the earlier key is a member", not is_up, is_up)
verdict("`revoke --key` to succeed only where a node's earlier key is shut out")
