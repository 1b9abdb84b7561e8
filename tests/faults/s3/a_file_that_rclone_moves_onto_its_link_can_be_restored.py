"""`rclone moveto --checksum` of a file onto a link to it deletes the file, as it does on a local disk.
`restore` must bring it back."""

from _s3 import body, client, rclone
from rig import at, check, up, verdict

up("--s3")
s3 = client()
s3.create_bucket(Bucket="bkt")
s3.put_object(Bucket="bkt", Key="data.1", Body=b"results")
with at(container="bkt") as session:
    session.symlink("data.1", "data")
    before = session.history()[-1]
rclone("moveto", "--checksum", "p:bkt/data.1", "p:bkt/data")
got = [body(s3, key) for key in ("data.1", "data")]
check("the two keys", got == ["NoSuchKey"] * 2, got)
with at(container="bkt") as session:
    session.restore("data.1", before)
got = [body(s3, key) for key in ("data.1", "data")]
check("the two keys after the restore", got == [b"results"] * 2, got)
verdict("the bytes to go, and to come back")
