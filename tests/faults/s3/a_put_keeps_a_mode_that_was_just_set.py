"""A program in a mount makes a file private with fchmod, and syncs and closes it. After that has returned, it puts
secret bytes at that key through S3. The file must still have mode 600. In the control the program first waits until the
site has published the mode."""

import os
import sys
import time

from _s3 import client, until
from rig import at, check, mount, up, verdict

CONTROL = "control" in sys.argv
ROUNDS = 150
up("--s3", nodes=3)
s3 = client()
s3.create_bucket(Bucket="bkt")
place = mount("bkt")
for name in ("plain", "If-Match"):
    keys = [f"{name}-{k}" for k in range(ROUNDS)]
    for key in keys:
        etag = s3.put_object(Bucket="bkt", Key=key)["ETag"]
        with open(place / key, "r+b") as file:
            os.fchmod(file.fileno(), 0o600)
            os.fsync(file.fileno())
        if CONTROL:
            until(lambda: at(container="bkt").stat(key).mode == 0o600)
        s3.put_object(
            Bucket="bkt", Key=key, Body=b"secret", **({"IfMatch": etag} if name == "If-Match" else {})
        )
    time.sleep(1)
    session = at(container="bkt")
    modes = [f"{mode:o}" for key in keys if (mode := session.stat(key).mode) != 0o600]
    check(
        f"{name} puts", not modes, f"{len(modes)} of {ROUNDS} files are no longer private {set(modes) or ''}"
    )

verdict("mode 600")
