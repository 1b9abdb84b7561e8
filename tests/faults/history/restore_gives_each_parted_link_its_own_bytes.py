"""Two names of a hard link part: Python's `write_at` changes one, which is then a file of its own. A step gives all outputs
one mtime, as builds that must be reproducible do. The tree is deleted and restored. Each name must get its own bytes.
Variant: `control` (the mtimes stay apart)."""

import time

from _past import CONTROL, cli, moment
from rig import at, check, mount, sh, up, verdict

up()
m, names = mount("c"), ["run/a.cfg", "run/b.cfg"]
sh("mkdir run; echo seed=1 > run/a.cfg; ln run/a.cfg run/b.cfg", cwd=m, check=True)
time.sleep(1)
with at() as s:
    s.write_at("run/b.cfg", 5, b"2")
time.sleep(2)
if not CONTROL:
    sh("touch -d 2020-01-01 run/*", cwd=m, check=True)
before = moment()
had = at().get_many(names)
cli("rm", "-r", "c/run", check=True)
done = cli("restore", "c/run", "--at", before)
got = at().get_many(names)
check(
    "the restored files",
    done.returncode != 0 or got == had,
    f"{got} for {had}, exit {done.returncode}: {done.stderr}",
)
verdict("the bytes that each name had")
