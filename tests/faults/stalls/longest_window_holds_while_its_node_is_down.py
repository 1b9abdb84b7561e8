"""One node of three has a retention window of ten minutes, and the others of a second. Where nodes differ,
the longest holds. A user notes a cut and deletes a file by mistake, and that node is down for 20 s. Half a
minute after the delete, the cut must still give the file. With `control`, the node stays up."""

import sys
import time

from rig import CLUSTER, A, at, attempt, check, dev, kill, start, up, verdict

up("--retention", "1s", nodes=3)
node = next(it for it in A if it != at().status()["cutter"])
dev("stop", node)
settings = CLUSTER / node / "node.toml"
settings.write_text(settings.read_text().replace('"1s"', '"10m"'))
start(node)
time.sleep(3)

with at() as session:
    session.put("file", b"precious")
    with session.view() as view:
        cut = view.cut
    session.delete("file")
time.sleep(5)
if "control" not in sys.argv:
    kill(node)
time.sleep(20)
dev("up")
got = attempt(lambda: at().view(cut).get("file"))
check("the file at a cut that is half a minute old", got == b"precious", repr(got))
verdict("the file")
