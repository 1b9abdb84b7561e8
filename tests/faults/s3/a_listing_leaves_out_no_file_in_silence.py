"""A bucket has a file whose name is not UTF-8. A listing must have a key for it, or fail."""

from _s3 import client, code
from rig import at, check, up, verdict

up("--s3")
s3, keys = client(), []
with at(container="bkt") as session:
    session.put_many({b"caf\xe9": b"results", b"plain": b"results"})
outcome = code(lambda: keys.extend(it["Key"] for it in s3.list_objects_v2(Bucket="bkt")["Contents"]))
check("the listing", outcome != "ok" or len(keys) == 2, keys)
verdict("both files, or an error")
