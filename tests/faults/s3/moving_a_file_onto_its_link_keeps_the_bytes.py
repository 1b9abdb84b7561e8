"""The link `data` leads to `data.1`, and the link `latest` to the directory `run7`. S3 shows ordinary objects under all
these names. rclone moves `data.1` to `data`, and `run7` to `latest`. Afterwards one of the two names must have the bytes.
In the control `data` and `latest` are copies, which look the same through S3."""

import sys

from _s3 import body, client, rclone
from rig import at, check, up, verdict

CONTROL = "control" in sys.argv
up("--s3")
s3 = client()
s3.create_bucket(Bucket="bkt")
for verb, source, target, below in (("moveto", "data.1", "data", ""), ("move", "run7", "latest", "/out")):
    s3.put_object(Bucket="bkt", Key=source + below, Body=b"results")
    with at(container="bkt") as session:
        (session.copy if CONTROL else session.symlink)(source, target)
    assert body(s3, target + below) == b"results"
    moved = rclone(verb, f"p:bkt/{source}", f"p:bkt/{target}")
    got = [body(s3, it + below) for it in (source, target)]
    check(
        f"rclone {verb} {source} {target}",
        b"results" in got,
        f"exit code {moved.returncode}, and the two keys give {got}",
    )

verdict("one of the keys to have the bytes")
