"""The link `latest` leads to a directory that S3 has put as `run7/`. So S3 lists and reads the object `latest/`. A
delete of that key must remove it, or be refused. In the control the link leads to a file."""

import sys

from _s3 import body, client, code
from rig import at, check, up, verdict

CONTROL = "control" in sys.argv
up("--s3")
s3, end = client(), "" if CONTROL else "/"
s3.create_bucket(Bucket="bkt")
s3.put_object(Bucket="bkt", Key=f"run7{end}")
with at(container="bkt") as session:
    session.symlink("run7", "latest")
keys, key = lambda: [it["Key"] for it in s3.list_objects_v2(Bucket="bkt")["Contents"]], f"latest{end}"
check("the link is listed (control)", key in keys(), keys())
deleted = code(lambda: s3.delete_object(Bucket="bkt", Key=key))
is_gone = key not in keys() and body(s3, key) == "NoSuchKey"
check(f"the delete of {key}", deleted != "ok" or is_gone, f"{deleted}, and then the keys are {keys()}")

verdict("the key to go, or a refusal")
