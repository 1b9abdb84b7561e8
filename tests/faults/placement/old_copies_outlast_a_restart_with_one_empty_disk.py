"""Brisk, of two nodes, is restored to before it was taken away from a container. It acknowledges a file while it is cut off,
and after the link heals `plait lost` there has the file. Then both its nodes restart, one on an empty disk.
`plait lost` must have the file again, since one of its two disks is sound. In the control both keep their disks."""

import shutil

from _placed import CONTROL, admin, cli, holders, lost, until
from rig import CLUSTER, TMP, B, at, check, dev, kill, start, up, verdict

FILES, NODES = {"result": b"the only copy"}, B[:2]
up("--rtt", "10", sites="arden,brisk", nodes=2)
assert admin("place", "genomes", "--sites", "arden,brisk")
kill(*NODES)
for node in NODES:
    shutil.copytree(CLUSTER / node, TMP / "backup" / node, ignore=shutil.ignore_patterns("pid", "log"))
dev("up")
assert admin("place", "genomes", "--sites", "arden")
kill(*NODES)
for node in NODES:
    shutil.rmtree(CLUSTER / node / "data")
shutil.copytree(TMP / "backup", CLUSTER, dirs_exist_ok=True)
dev("partition", "brisk")
start(*NODES)
(session := at("brisk", "genomes")).put_many(FILES)
session.abort()
dev("heal")
assert until(lambda: lost("brisk") == FILES, 60), "plait lost does not have the file"

kill(*NODES)
if not CONTROL:
    shutil.rmtree(CLUSTER / NODES[1] / "data")
    shutil.copy(CLUSTER / "topology.toml", CLUSTER / NODES[1])
start(*NODES)
print(cli("brisk", "health", "--wait", "60", check=True).stdout)
is_listed = until(lambda: lost("brisk") == FILES, 30)
check(
    "the acknowledged file",
    is_listed,
    "listed" if is_listed else f"not listed, though it is on {holders(FILES['result'], NODES)}",
)
verdict("the file in plait lost")
