"""S3 puts `out/f` while Python renames a directory with its own `f` to `out`. If both succeed, the put came second."""

import random
import time

from _s3 import body, client
from rig import at, attempt, check, threads, up, verdict

ROUNDS = 100
up("--s3", nodes=3)
s3, session, replaced = client(), at(container="bkt"), 0
s3.create_bucket(Bucket="bkt")
session.put_many((f"{k}/new/f", b"renamed") for k in range(ROUNDS))
for k in range(ROUNDS):

    def act(who):
        time.sleep(random.uniform(0, 0.005))
        if who:
            s3.put_object(Bucket="bkt", Key=f"{k}/out/f", Body=b"put")
        else:
            attempt(lambda: session.rename(f"{k}/new", f"{k}/out"))
            session.publish()

    threads(act, 2)
    replaced += body(s3, f"{k}/out/f") != b"put"
check("puts that the rename replaced", not replaced, f"{replaced} of {ROUNDS}")
verdict("the confirmed object")
