"""A private directory is deleted, and one folder in it is restored. The directory comes back, and must be private still.
In the control the whole directory is restored."""

import datetime
import os
import sys
import time

from rig import check, mount, run, up, verdict

up(nodes=3)
place = mount("lab")
os.makedirs(place / "patients/run7")
(place / "patients/run7/names").write_text("private")
os.chmod(place / "patients", 0o700)
time.sleep(1)
then = datetime.datetime.now(datetime.UTC).isoformat()
time.sleep(1)
run("rm", "-r", place / "patients", check=True)
run(
    "plait",
    "restore",
    "lab/patients" if "control" in sys.argv else "lab/patients/run7",
    "--at",
    then,
    check=True,
)
time.sleep(2)
assert (place / "patients/run7/names").read_text() == "private"
mode = (place / "patients").stat().st_mode & 0o7777
check("the parent's mode", mode == 0o700, oct(mode))
verdict("0o700")
