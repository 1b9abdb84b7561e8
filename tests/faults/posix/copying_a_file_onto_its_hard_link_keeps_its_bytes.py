"""One job stages its inputs with `cp -al`. A later job, in another mount, stages them again with `cp -r`. On a local
disk `cp` refuses, since both names are one file. The input must keep its bytes. In the control one mount does both."""

import sys

from rig import TMP, at, check, mount, sh, up, verdict

up()
first = mount("c", TMP / "first")
sh("mkdir inputs && echo reads > inputs/sample && cp -al inputs work", cwd=first, check=True)
second = first if "control" in sys.argv else mount("c", TMP / "second")
copy = sh("cp -r inputs/. work", cwd=second)
print("cp:", copy.returncode, copy.stderr)
for name in ("inputs/sample", "work/sample"):
    data = at().get(name)
    check(name, data == b"reads\n", data)
verdict("a copy onto a hard link of its source to keep the bytes")
