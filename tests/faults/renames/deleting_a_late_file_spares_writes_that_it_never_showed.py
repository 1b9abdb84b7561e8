"""Jobs at Brisk and Corvel append to a log, and fsync, while Arden rotates it and then replaces the old one. Corvel is cut off
for longer. At Arden a user adds the late file to the replacement, and deletes it. Corvel's line must still be in some file at
the end. Control: the late file is not deleted."""

import os
import sys

from rig import TMP, at, check, dev, mount, run, up, verdict

CONTROL = "control" in sys.argv
up(sites="arden,brisk,corvel")
near = at()
near.put("log", b"head\n")
near.publish()
places = {}
for site in ("brisk", "corvel"):
    at(site, after=near.token()).get("log")
    places[site] = mount("c", TMP / site, site)
for site in places:
    dev("partition", site)
near.rename("log", "log.1")
near.put("log.1", b"packed\n")
near.publish()
for site, place in places.items():
    with open(place / "log", "ab", 0) as log:
        log.write(site.encode() + b"\n")
        os.fsync(log.fileno())
tokens = {site: os.getxattr(place, "user.plait.token").decode() for site, place in places.items()}
dev("stop", "corvel-0"), dev("stop", "corvel-1"), dev("heal")
near.wait_for(tokens["brisk"], timeout=60)
(late,) = [it.path for it in near.list("") if ".late-" in it.path]
near.append("log.1", near.get(late))
if not CONTROL:
    near.delete(late)
near.publish()
dev("up")
near.wait_for(tokens["corvel"], timeout=60)
files = {it.path: near.get(it.path) for it in near.list("")}
print(run("plait", "status").stdout[-600:])
check("Corvel's line", any(b"corvel" in data for data in files.values()), files)
verdict("it in some file")
