"""One client changes the metadata of an object by copying it onto itself. Another puts new bytes
at that moment. In either order the key ends with the new bytes: a later copy copies them, or fails its condition. In the
control the calls come one after the other, in both orders."""

import random
import sys
import time

from _s3 import body, client, code
from rig import check, threads, up, verdict

CONTROL = "control" in sys.argv
ROUNDS = 150
up("--s3", nodes=3)
one, two = client(), client(number=1)
one.create_bucket(Bucket="bkt")
for name, has_condition in (("with x-amz-copy-source-if-match", True), ("with no condition", False)):
    undone = 0
    for k in range(ROUNDS):
        etag = one.put_object(Bucket="bkt", Key="k", Body=b"old")["ETag"]
        options = dict(
            MetadataDirective="REPLACE",
            Metadata={"checked": "yes"},
            **({"CopySourceIfMatch": etag} if has_condition else {}),
        )

        def act(who):
            time.sleep(random.uniform(0, 0.003))
            if who:
                two.put_object(Bucket="bkt", Key="k", Body=b"new")
            else:
                code(lambda: one.copy_object(Bucket="bkt", Key="k", CopySource="bkt/k", **options))

        (act(k % 2), act(1 - k % 2)) if CONTROL else threads(act, 2)
        undone += body(two, "k") != b"new"
    check(name, not undone, f"the old bytes came back in {undone} of {ROUNDS}")

verdict("the bytes of the confirmed put")
