"""In a partition Brisk puts the key `a/`, and Arden then deletes the key `a`. That is another key, so `a/` must stay.
In the control Arden deletes `b`."""

import sys

from _s3 import body, client, until
from rig import at, check, dev, up, verdict

up("--s3", sites="arden,brisk")
arden, brisk = client(), client("brisk")
arden.create_bucket(Bucket="bkt")
arden.put_object(Bucket="bkt", Key="first", Body=b"1")
until(lambda: body(brisk, "first") == b"1")
dev("partition", "brisk")
brisk.put_object(Bucket="bkt", Key="a/", Body=b"")
arden.delete_object(Bucket="bkt", Key="b" if "control" in sys.argv else "a")
dev("heal")
at("brisk", "bkt", after=at("arden", "bkt").site_token(), timeout=90).close()
check("the key a/", body(brisk, "a/") == b"", body(brisk, "a/"))
verdict("the folder's key to stay")
