"""Brisk has old copies of a placed container, which alone have an acknowledged file. The operator replaces the two machines that have it,
one at a time and as the manual says: add a node, `apply`, `drain --wait`, `remove` without `--force`, and delete its data directory.
Those commands may refuse or time out. If they succeed, the file must still be on a disk of the site, and in `plait lost`.
In the control Brisk is still one of the container's sites, and its only one."""

import shutil
import time

from _placed import CONTROL, admin, force_away, holders, lost, until
from rig import CLUSTER, B, at, attempt, check, dev, run, up, verdict

MARK = "the-only-copy-5f0c3a91d27be460"
FILES, nodes = {"result": MARK.encode()}, list(B)
up("--rtt", "10", sites="arden,brisk", nodes=3)
assert admin("place", "genomes", "--sites", "brisk" if CONTROL else "arden,brisk")
if CONTROL:
    with at("brisk", "genomes") as session:
        session.put_many(FILES)
    time.sleep(5)
else:
    force_away(FILES)
    assert until(lambda: lost("brisk") == FILES), "plait lost does not have the file"

old = holders(MARK, nodes)
assert len(old) >= 2, old
for number, node in enumerate(old, 3):
    dev("add", "brisk", "--nodes", "1")
    nodes.append(f"brisk-{number}")
    if not (admin("apply") and admin("drain", node, "--wait", "--timeout", "40s")):
        break
    time.sleep(5)
    if not until(lambda: admin("remove", node, "--yes"), 10):
        break
    run("plait", "dev", "stop", CLUSTER, node)
    shutil.rmtree(CLUSTER / node / "data")
    nodes.remove(node)
    print("the file is on the disks of", holders(MARK, nodes))

check("disks that have the file", holders(MARK, nodes), holders(MARK, nodes))
read = lambda: (
    attempt(lambda: at("brisk", "genomes", timeout=8).get("result")) == FILES["result"]
    or lost("brisk") == FILES
)
check(
    "the acknowledged file",
    is_kept := until(read, 20),
    "kept" if is_kept else "neither shown nor in plait lost",
)
verdict("a refusal, or the file")
