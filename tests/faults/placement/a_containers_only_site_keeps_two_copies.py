"""A file is written and flushed at Brisk, in a container that is placed at Arden and Brisk. Brisk is taken away. Later the operator sets
`remote_copies = 1` at Arden, in a cluster whose other data is at two sites. `apply` may refuse. Arden's nodes then get new disks, one at a time,
and `health --strict` passes before each. The file must outlast that. In the control the container is an ordinary one."""

import re
import shutil
import time

from _placed import CONTROL, admin, cli, holders, said
from rig import CLUSTER, A, at, attempt, check, kill, start, up, verdict

MARK = "flushed-5f0c3a91d27be460"
up("--rtt", "10", sites="arden,brisk", nodes=3)
name = "other" if CONTROL else "genomes"
assert admin("place", name, "--sites", "arden,brisk")
with at("brisk", "genomes") as session:
    session.put("f", MARK.encode())
    session.flush(30)
assert admin("place", name, "--sites", "arden", "--wait")

file = CLUSTER / "topology.toml"
text = re.sub(r"version = (\d+)", lambda it: f"version = {int(it[1]) + 1}", file.read_text(), count=1)
text = re.sub(r"remote_copies = 2\n", "", text).replace(
    'name = "arden"\n', 'name = "arden"\nremote_copies = 1\n', 1
)
file.write_text(text)
admin("apply", "--wait") or admin("pull")

for node in A:
    health = cli("arden", "health", "--strict", "--wait", "25")
    print(f"before {node} gets a new disk: {said(health)}; the file is on {holders(MARK, A)}")
    if health.returncode:
        break
    kill(node)
    shutil.rmtree(CLUSTER / node / "data")
    start(node)
    time.sleep(3)
got = attempt(lambda: at("arden", "genomes", timeout=10).get("f"))
check("the flushed file", got == MARK.encode(), f"{got!r}, on the disks of {holders(MARK, A)}")
verdict("a refusal, or the file")
