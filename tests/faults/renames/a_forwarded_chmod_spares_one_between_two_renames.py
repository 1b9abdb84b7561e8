"""In a partition Brisk opens a file to everyone. Arden then renames it, makes it private, and renames it again. The later
mode must stay, and likewise the later value of an attribute. Control: it is renamed only once."""

import os
import sys
import time

from rig import TMP, at, check, dev, mount, now, up, verdict

up(sites="arden,brisk")
session = at()
session.put("key", b"secret")
near, far = (mount("c", TMP / site, site) for site in ("arden", "brisk"))
for top in (near, far):
    os.getxattr(top, f"user.plait.after.{session.token()}")
dev("partition", "brisk")
own = (near / "key").rename(near / "between")
for path, mode, state in [(far / "key", 0o666, b"first"), (own, 0o600, b"second")]:
    path.chmod(mode)
    os.setxattr(path, "user.state", state)
    time.sleep(2)
name = own.name if "control" in sys.argv else own.rename(near / "kept").name
dev("heal")
for top in (near, far):
    session.wait_for(os.getxattr(top, "user.plait.token").decode(), timeout=60)
# No late file shows for attributes, so only time tells that nothing more is forwarded.
deadline, later = now() + 15, ("0o600", {"state": "second"})
while (found := (oct(session.stat(name).mode), session.stat(name).meta)) == later and now() < deadline:
    time.sleep(0.2)
check("the mode and the metadata", found == later, found)
verdict("the later ones to stay")
