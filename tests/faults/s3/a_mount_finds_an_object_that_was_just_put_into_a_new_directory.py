# also: mkdir
"""Once an S3 put has returned, a mount can remove that object, also if it had looked for its directory in vain.

With `mkdir`, a session makes a directory, and the mount removes that. The control passes the mount a token first.
"""

import os
import sys
import time

from _s3 import client
from rig import at, attempt, check, mount, up, verdict

up("--s3", nodes=3)
s3, session = client(), at(container="bkt")
session.put_many({f"run{number}/input": b"" for number in range(40)})
place = mount("bkt")
os.getxattr(place, f"user.plait.after.{session.token()}")
for number in range(40):
    for _ in range(3):  # The mount takes a lease.
        assert os.listdir(place / f"run{number}") == ["input"] and not (place / f"run{number}/out").exists()
        time.sleep(0.01)
    if "mkdir" in sys.argv:
        session.mkdir(name := f"run{number}/out")
    else:
        s3.put_object(Bucket="bkt", Key=(name := f"run{number}/out/result"), Body=b"new")
    if "control" in sys.argv:
        os.getxattr(place, f"user.plait.after.{session.site_token()}")
    if outcome := attempt(lambda: (os.rmdir if "mkdir" in sys.argv else os.unlink)(place / name)):
        break
assert outcome is None or isinstance(outcome, FileNotFoundError), outcome
check("the removal", outcome is None, f"{outcome!r} in round {number}")
verdict("the mount to find the name")
