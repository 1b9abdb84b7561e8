"""Brisk has a gateway, is sound and has nothing unflushed, and the operator retires it. Half a minute later a forgotten job writes there.
Either the write is refused, as it is without gateways (the control), or Arden gets it. Variant: `first` (another node is the gateway)."""

import sys
import time

from rig import CLUSTER, at, attempt, check, config, run, up, verdict

up("--rtt", "20", sites="arden,brisk", nodes=3)
if "control" not in sys.argv:
    run(
        "plait",
        "admin",
        "gateways",
        CLUSTER,
        "brisk",
        *(["brisk-0"] if "first" in sys.argv else ["brisk-2"]),
        check=True,
    )
    time.sleep(2)
with at("brisk") as s:
    s.put("before", b"x")
    s.flush(timeout=30)
time.sleep(2)
print(run("plait", "admin", "retire", CLUSTER, "brisk", "--yes", check=True).stdout)
time.sleep(30)
health = run("plait", "--config", config("brisk"), "health")
print("health at Brisk exits", health.returncode, health.stdout, health.stderr)
put = run("plait", "--config", config("brisk"), "put", "--timeout", "10", "-", "c/after", input="result")
if put.returncode:
    check("a put at the retired site", True, "refused")
else:
    time.sleep(5)
    got = attempt(lambda: at().get("after"))
    check("a put at the retired site exits 0, and Arden reads", got == b"result", repr(got))
verdict("a retired site that is in touch to stop acknowledging writes")
