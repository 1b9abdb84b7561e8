"""A mount does `ln data copy`. Another mount at the site then rewrites `data` in place and closes it, which makes them
two files. The first mount then uses `copy`. Whether it takes them for one file or for two, what it writes to `copy`
must be in `copy`, two reads of `copy` must agree, and a rename must happen. Control: it first looks at `data`."""

import os
import sys
import time

from rig import TMP, attempt, check, mount, refused, sh, up, verdict

up(nodes=3)
mine, other = mount("c", TMP / "mine"), mount("c", TMP / "other")


def prepare(name):
    (mine / name).mkdir()
    sh("echo old > data && ln data copy", cwd=mine / name, check=True)
    sh("echo theirs > data", cwd=other / name, check=True)
    time.sleep(1)
    if "control" in sys.argv:
        (mine / name / "data").stat()
    return mine / name


def files(name):
    return {path.name: path.read_text() for path in sorted((other / name).iterdir())}


code = sh("echo mine > copy", cwd=prepare("write")).returncode
check(
    "after `echo mine > copy`",
    code or files("write")["copy"] == "mine\n",
    f"exit code {code}, {files('write')}",
)

reads = sh("cat copy; cat copy", cwd=prepare("read")).stdout.split()
check("two reads of copy", reads != ["theirs", "old"], reads)

top = prepare("restore")
outcome = attempt(lambda: os.replace(top / "copy", top / "data"))
got = files("restore")
check("after a rename of copy to data", refused(outcome) or len(set(got.values())) == 1, got)
verdict("each call to act on the name that it was given")
