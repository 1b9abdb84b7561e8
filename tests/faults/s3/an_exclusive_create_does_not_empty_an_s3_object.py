"""An S3 put with no condition races with an exclusive creation of the same name, at one site. If the creation comes
first, the put replaces its file. If it comes second, it fails with EEXIST. Either way the key ends with the bytes of the
put. In the control the creation starts once the put has returned."""

import os
import random
import sys
import threading
import time

from _s3 import body, client, code
from rig import at, attempt, check, mount, threads, up, verdict

CONTROL = "control" in sys.argv
ROUNDS = 300
up("--s3", nodes=3)
s3 = client()
s3.create_bucket(Bucket="bkt")
place, session = mount("bkt"), at(container="bkt")
creators = {
    "O_EXCL": lambda key: os.close(os.open(place / key, os.O_CREAT | os.O_EXCL | os.O_WRONLY)),
    "mkdir": lambda key: os.mkdir(place / key),
    "Session.create": lambda key: session.create(key, b""),
}
for name, create in creators.items():
    confirmed = []
    for k in range(ROUNDS):
        key, returned = f"{name}-{k}", threading.Event()

        def act(who):
            if who == 0:
                if code(lambda: s3.put_object(Bucket="bkt", Key=key, Body=b"results")) == "ok":
                    confirmed.append(key)
                returned.set()
            else:
                returned.wait(None if CONTROL else random.uniform(0, 0.01))
                attempt(lambda: create(key))

        threads(act, 2)
    session.publish()
    time.sleep(1)
    assert confirmed, "no put succeeded"
    wrong = [got for key in confirmed if (got := body(s3, key)) != b"results"]
    check(
        name,
        not wrong,
        f"{len(wrong)} of {len(confirmed)} confirmed objects lost their bytes {set(wrong) or ''}",
    )

verdict("each key to have the bytes of its put")
