# needs root
"""Brisk publishes a container's first file while its gateway is down. It loses power, and at first only the gateway starts.

A firewall rejects the operator's connections to Brisk's inner addresses. `place` must be refused, or the file must show
once all nodes run. The control has no firewall. It needs `ip` and `nft`."""

import sys
import time

from firewall import DIR, OPERATORS, admin, at, healthy, start, up_with_gateways
from rig import attempt, check, run, verdict


def kill(*names):
    for name in names:
        nodes[name].kill()
        nodes[name].wait()


nodes = up_with_gateways(nodes_at_brisk=3)
if "control" not in sys.argv:
    rule = f"meta skgid {OPERATORS} ip daddr 127.0.2.0/24 reject"
    chain = f"chain out {{\n type filter hook output priority 0\n {rule}\n }}"
    run("nft", "-f", "-", input=f"table ip wall {{\n {chain}\n}}\n", check=True)
healthy()

kill("brisk-0")
with at("brisk") as session:
    session.put("result", b"done")
kill("brisk-1", "brisk-2")
start("brisk-0")
time.sleep(4)

done = admin("place", "c", "--sites", "arden,brisk")
print(done.stdout, done.stderr)
start("brisk-1")
start("brisk-2")
brisk = "plait", "--config", DIR / "brisk.toml"
run(*brisk, "health", "--wait", "60s", check=True)
got = attempt(lambda: at("brisk").get("result"))
check(f"the published file, after place exits {done.returncode}", got == b"done", repr(got))
print(run(*brisk, "lost", "c").stdout)
verdict("a refusal, and the file")
