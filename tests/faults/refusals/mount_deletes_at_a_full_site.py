# also: quota
"""Python has written files below `out/`, and then the site fills up (variant `quota`: the container passes
its quota of files). A user makes room through a mount. Deletes must go on: `rm` of a file and `rm -r` of a
folder succeed, also as the command of `plait run`, and a folder outlasts its last file. At a quota, `mv` and
`chmod` must work too, and a `chmod` that succeeds must have its effect. With `control`, there is room."""

import os
import sys
import time

from rig import CLUSTER, MNT, at, attempt, check, mount, refused, run, up, verdict

up("--space-limit", "48MiB")
session = at()
session.put_many({f"out/{folder}/{k}": b"x" * 5000 for folder in "abcde" for k in range(3)})
if "control" in sys.argv:
    pass
elif "quota" in sys.argv:
    run("plait", "admin", "quota", CLUSTER, "c", "--files", "2", check=True)
    time.sleep(2)
else:
    for k in range(2000):
        if refused(attempt(lambda: session.put(f"bulk/{k}", os.urandom(128 << 10)))):
            break
session.publish()


def job(name, *command):
    done = run("plait", "run", "c", MNT, "--", *command)
    said = [line for line in done.stderr.splitlines() if "ERROR" not in line]
    check(name, done.returncode == 0, f"exit {done.returncode} {said}")


job("plait run -- rm FILE", "rm", MNT / "out/a/0")
job("plait run -- rm -rf FOLDER", "rm", "-rf", MNT / "out/b")
job("plait run -- rm FOLDER/*; ls FOLDER", "sh", "-c", f"rm {MNT}/out/c/* && ls {MNT}/out/c")
if "quota" in sys.argv:
    job("plait run -- mv FILE FILE", "mv", MNT / "out/d/0", MNT / "out/d/9")
    folder = mount("c") / "out/e"
    changed = attempt(lambda: os.chmod(folder, 0o700))
    time.sleep(1)
    mode = folder.stat().st_mode & 0o777
    check(
        "chmod 700 FOLDER",
        not refused(changed) and mode == 0o700,
        f"{changed or 'succeeded'}, and the mode is {mode:o}",
    )
verdict("deletes that succeed")
