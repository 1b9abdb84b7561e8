# xfail
"""`rclone moveto --checksum` of a file onto a link to it must leave the bytes under one of the two names."""

from _s3 import body, client, rclone
from rig import at, check, up, verdict

up("--s3")
s3 = client()
s3.create_bucket(Bucket="bkt")
s3.put_object(Bucket="bkt", Key="data.1", Body=b"results")
with at(container="bkt") as session:
    session.symlink("data.1", "data")
rclone("moveto", "--checksum", "p:bkt/data.1", "p:bkt/data")
got = [body(s3, key) for key in ("data.1", "data")]
check("the two keys", b"results" in got, got)
verdict("one of the keys to have the bytes")
