"""During a partition Arden replaces an object and Brisk deletes it, both with the same If-Match. Both sites then have a
winner, so `plait conflicts` must list the key, unless the new object stays. In the control Brisk puts too."""

import sys
import time

from _s3 import body, client, until
from rig import check, dev, run, up, verdict

CONTROL = "control" in sys.argv
up("--s3", sites="arden,brisk")
arden, brisk = client(), client("brisk")
arden.create_bucket(Bucket="bkt")
same = dict(
    Bucket="bkt", Key="state", IfMatch=arden.put_object(Bucket="bkt", Key="state", Body=b"old")["ETag"]
)
until(lambda: body(brisk, "state") == b"old")
dev("partition", "brisk")
arden.put_object(**same, Body=b"new")
time.sleep(0.2)
brisk.put_object(**same, Body=b"other") if CONTROL else brisk.delete_object(**same)
brisk.put_object(Bucket="bkt", Key="done")
dev("heal")
until(lambda: body(arden, "done") == b"", 60)
time.sleep(2)
got, is_listed = body(arden, "state"), "state" in run("plait", "conflicts", "bkt", "--json").stdout
check("the key with two winners", is_listed or got == b"new", f"{got}, listed as a conflict: {is_listed}")

verdict("plait conflicts to list the key")
