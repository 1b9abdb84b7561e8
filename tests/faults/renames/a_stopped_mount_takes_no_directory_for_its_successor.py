"""Jobs sit in four directories, and their mount is stopped. Another writer replaces an explicit one and an implicit one, and
adds to the other two. The mount goes on once the site has forgotten the deletes. Only the jobs in the last two may write.
Control: it goes on at once."""

import os
import signal
import sys
import time

from rig import MNT, at, attempt, check, config, refused, spawn, up, verdict

up("--retention", "1s", nodes=3)
other = at()
for name in ("made", "made.kept"):
    other.mkdir(name)
names = ["made", "implied", "made.kept", "implied.kept"]
other.put_many({f"{name}/out": b"old" for name in names} | {f"junk/{k}": b"" for k in range(2000)})
other.publish()
process = spawn(["plait", "--config", config(), "mount", "c", MNT])
while not os.path.ismount(MNT):
    time.sleep(0.05)
folders = {name: os.open(MNT / name, os.O_PATH) for name in names}

process.send_signal(signal.SIGSTOP)
try:
    for name in ("made", "implied", "junk"):
        other.delete(name, recursive=True)
    other.mkdir("made")
    other.put_many({"made/out": b"new", "implied/out": b"new", "made.kept/a": b"", "implied.kept/a": b""})
    other.publish()
    time.sleep(0 if "control" in sys.argv else 25)
finally:
    process.send_signal(signal.SIGCONT)

os.getxattr(MNT, f"user.plait.after.{other.token()}")
for name, folder in folders.items():
    outcome = attempt(lambda folder=folder: os.close(os.open("out", os.O_WRONLY | os.O_TRUNC, dir_fd=folder)))
    check(f"the job in {name}", refused(outcome) != name.endswith(".kept"), outcome)
verdict("the jobs in replaced directories to fail, and no others")
