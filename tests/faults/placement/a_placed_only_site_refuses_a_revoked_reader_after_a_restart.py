"""Dun keeps only placed containers, and is the only site of `genomes`. It is down while Kim is revoked. It then starts, with every link up.
Kim, who has kept trying, must not read a file. It is a race, so the case repeats it.
In the control Dun is an ordinary site."""

import threading
import time

from _placed import CONTROL, admin, cli, until
from rig import CLUSTER, at, attempt, check, dev, kill, run, up, verdict

NODES, SECRET = ["dun-0", "dun-1"], b"controlled data"
up("--rtt", "150", sites="arden", nodes=2)
dev("add", "dun", "--nodes", "2", *([] if CONTROL else ["--placed-only"]))
assert admin("apply") and until(lambda: admin("place", "genomes", "--sites", "dun"))
with at("dun", "genomes") as session:
    session.put("secret", SECRET)

served, ROUNDS = [], 8
for user in (f"kim{number}" for number in range(ROUNDS)):
    run("plait", "credential", CLUSTER, "dun", user, "--read", "genomes", check=True)
    assert at(f"dun.{user}", "genomes").get("secret") == SECRET
    kill(*NODES)
    admin("revoke", user)
    assert "revoked" in str(attempt(lambda: run("plait", "admin", "credentials", CLUSTER).stdout))
    stop = threading.Event()

    def read():
        while not stop.wait(0.02):
            if attempt(lambda: at(f"dun.{user}", "genomes", timeout=1).get("secret")) == SECRET:
                served.append(user)

    readers = [threading.Thread(target=read, daemon=True) for _ in range(8)]
    for reader in readers:
        reader.start()
        time.sleep(0.06)
    dev("up")
    time.sleep(4)
    stop.set()
    for reader in readers:
        reader.join()
    assert cli("dun", "health", "--wait", "30").returncode == 0

check(
    "restarts after which a revoked user read the file",
    not served,
    f"{len(set(served))} of {ROUNDS}, with {len(served)} reads",
)
verdict("none")
