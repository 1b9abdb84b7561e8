"""Both sites fill up during a partition, and their link of 40 Mbit/s heals. Users make room as the manual
says, by deleting. Brisk then lacks under 40 MiB of Arden's data, which is 8 s of that link. Within 100 s a
flush at Arden must succeed, and a new small file must reach Brisk within seconds. With `control`, the link
has 400 Mbit/s."""

import os
import re
import sys
import time

from rig import at, attempt, check, dev, node_mib, now, refused, timed, verdict


def fill(session, folder):
    for k in range(2000):
        if refused(attempt(lambda: session.put(f"{folder}/{k}", os.urandom(128 << 10)))):
            return


def sent_mib():
    return int(re.search(r"arden -> brisk: (\d+)", dev("status"))[1]) >> 20


mbit = "400" if "control" in sys.argv else "40"
dev(
    "up",
    "--sites",
    "arden,brisk",
    "--nodes",
    "2",
    "--rtt",
    "40",
    "--mbit",
    mbit,
    "--space-limit",
    "48MiB",
    "--retention",
    "2s",
)
arden, brisk = at("arden"), at("brisk")
dev("partition", "arden")
fill(arden, "results")
fill(brisk, "scratch")
dev("heal")
attempt(lambda: brisk.wait_for(arden.token(), 40))
attempt(lambda: arden.wait_for(brisk.token(), 40))
brisk.delete("scratch", recursive=True)
arden.delete_many(f"results/{k}" for k in range(48))
began = now()
while (
    not all(node["has_room"] for it in (arden, brisk) for node in it.status()["nodes"]) and now() < began + 30
):
    time.sleep(1)

before, memory = sent_mib(), node_mib()
seconds, outcome = timed(lambda: arden.flush(100))
traffic = f"{sent_mib() - before} MiB went to Brisk; the largest node grew from {memory} to {node_mib()} MiB"
check("a flush once there is room", not refused(outcome), f"{outcome or 'done'} ({seconds:.0f} s; {traffic})")
with at("arden", "other") as writer:
    writer.put("new", os.urandom(100_000))
    token = writer.token()
seconds, outcome = timed(lambda: at("brisk", "other").wait_for(token, 20))
check("a new file at Brisk", not refused(outcome), f"{outcome or 'shown'} ({seconds:.1f} s)")
verdict("sites that recover")
