# needs root
"""Root mounts with `--allow-other` and makes a folder of mode 1777. Another user makes a file and a folder there, and must be able
to append to the file, write in the folder and remove both. With `control` the shared folder is on a local disk."""

import os
import sys
import time

from rig import MNT, check, run, spawn, up, verdict

up()
if "control" not in sys.argv:
    process = spawn(["plait", "mount", "--allow-other", "c", MNT])
    while not os.path.ismount(MNT):
        assert process.poll() is None, "the mount did not start"
        time.sleep(0.05)
shared = MNT / "shared"
shared.mkdir()
shared.chmod(0o1777)
(shared / "roots").touch()
(shared / "roots").chmod(0o666)
(shared / "given").mkdir()
os.chown(shared / "given", 65534, 65534)
for name, command in {
    "create a file (control)": "echo a > f",
    "append to it": "echo b >> f && test $(wc -l < f) = 2",
    "write in its own folder": "mkdir d && echo x > d/y",
    "own them": 'test "$(stat -c %u:%g f d d/y | uniq)" = 65534:65534',
    "write in a folder that root gave it": "echo x > given/y",
    "not take root's file": "setfattr -n user.plait.owner -v 65534:65534 roots; ! rm -f roots",
    "remove them": "rm -rf f d",
}.items():
    done = run(
        "setpriv",
        "--reuid=65534",
        "--regid=65534",
        "--clear-groups",
        "sh",
        "-c",
        f"umask 022; {command}",
        cwd=shared,
    )
    check(name, done.returncode == 0, f"exit {done.returncode} {done.stderr}")

verdict("another user to change and remove what it has made")
