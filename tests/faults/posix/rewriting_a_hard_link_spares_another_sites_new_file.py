# also: attrs
"""`work` and `result` are hard links, at both sites. In a partition Brisk renames a new, private file onto
`result`. Arden then writes `echo ... > work`, which must not touch that file. With `attrs` Python changes the
mode of `work` instead. Control: the names are copies."""

import os
import sys

from rig import TMP, at, check, dev, mount, sh, up, verdict

up("--rtt", "10", sites="arden,brisk")
here, there = mount("c", TMP / "arden"), mount("c", TMP / "brisk", "brisk")


def wait_for(source, target):
    os.getxattr(target, f"user.plait.after.{os.getxattr(source, 'user.plait.token').decode()}")


sh(f"echo draft > work && {'cp' if 'control' in sys.argv else 'ln'} work result", cwd=here, check=True)
wait_for(here, there)
dev("partition", "brisk")
sh("echo final > new && chmod 600 new && sync new && mv new result", cwd=there, check=True)
if "attrs" in sys.argv:
    with at() as session:
        session.set_attrs("work", mode=0o666)
else:
    sh("echo scratch > work", cwd=here, check=True)
dev("heal")
wait_for(there, here)
wait_for(here, there)
for place in (here, there):
    found = (place / "result").read_text(), oct((place / "result").stat().st_mode & 0o777)
    check(f"the new file at {place.name}", found == ("final\n", "0o600"), found)
verdict("a change of a hard link to spare the file that has replaced its other name")
