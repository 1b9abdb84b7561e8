"""A bucket is deleted, Python writes a file in its container, and CreateBucket succeeds. Python then deletes its file.
Nobody has deleted the bucket since it was created, so a put must work. In the control CreateBucket comes before the file."""

import sys

from _s3 import client, code
from rig import at, check, up, verdict

CONTROL = "control" in sys.argv
up("--s3")
s3 = client()
s3.create_bucket(Bucket="bkt")
s3.delete_bucket(Bucket="bkt")
if CONTROL:
    s3.create_bucket(Bucket="bkt")
with at(container="bkt") as session:
    session.put("scratch", b"x")
s3.create_bucket(Bucket="bkt")
with at(container="bkt") as session:
    session.delete("scratch")
check("a put", (got := code(lambda: s3.put_object(Bucket="bkt", Key="k"))) == "ok", got)

verdict("the bucket to exist")
