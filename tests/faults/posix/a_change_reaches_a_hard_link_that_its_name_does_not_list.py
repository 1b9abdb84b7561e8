# also: removed
# also: held
"""An append through a mount must reach every name of a hard link, or be refused. Two sites each link one file at
the same time, and the append comes once both links show. With `removed` 33 later links have come and gone. With
`held` another program in the appender's mount has had the file open since before the link. In the control the
links are made in turn, 3 come and go, and the other program has closed the file."""

import os
import sys

from rig import TMP, check, dev, mount, sh, up, verdict

CONTROL = "control" in sys.argv
up("--rtt", "10", sites="arden,brisk")
linker, writer, remote = mount("c", TMP / "a"), mount("c", TMP / "b"), mount("c", TMP / "r", "brisk")


def wait_for(source, target):
    os.getxattr(target, f"user.plait.after.{os.getxattr(source, 'user.plait.token').decode()}")


(linker / "file").write_text("old\n")
if "removed" in sys.argv:
    os.link(linker / "file", linker / "other")
    for number in range(3 if CONTROL else 33):
        os.link(linker / "file", linker / f"job{number}")
        os.unlink(linker / f"job{number}")
elif "held" in sys.argv:
    idle = os.open(writer / "file", os.O_RDWR)
    os.link(linker / "file", linker / "other")
    if CONTROL:
        os.close(idle)
else:
    wait_for(linker, remote)
    if not CONTROL:
        dev("partition", "brisk")
    os.link(remote / "file", remote / "other")
    if CONTROL:
        wait_for(remote, linker)
    os.link(linker / "file", linker / "mine")
    dev("heal")
    wait_for(remote, writer)
name = "file" if {"removed", "held"} & set(sys.argv) else "mine"
append = sh(f"echo new >> {name}", cwd=writer)
found = [(linker / it).read_text() for it in (name, "other")]
check("the two names", found == ["old\n" if append.returncode else "old\nnew\n"] * 2, found)
verdict("an append to reach all names of a hard link, or none")
