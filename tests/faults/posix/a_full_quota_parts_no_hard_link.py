"""An append to a hard link fits the quota once, but not for both names. They must keep the same bytes, and the
mount must show the sizes that the site has. In the control the append fits for both."""

import sys

from rig import CLUSTER, TMP, at, check, mount, run, sh, up, verdict

up()
quota = "20000" if "control" in sys.argv else "10000"
run("plait", "admin", "quota", CLUSTER, "c", "--bytes", quota, check=True)
linker, writer = mount("c", TMP / "linker"), mount("c", TMP / "writer")
sh("echo old > f && ln f g", cwd=linker, check=True)
print("the append's exit code:", sh("head -c 7000 /dev/zero >> f", cwd=writer).returncode)
stored, shown = [len(at().get(name)) for name in "fg"], [(writer / name).stat().st_size for name in "fg"]
check("the sizes at the site", stored[0] == stored[1], stored)
check("the sizes in the mount", shown == stored, shown)
verdict("an append to reach both names of a hard link, or neither")
