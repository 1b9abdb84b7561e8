"""Brisk is cut off. Arden puts the object `a` with a flush, which Corvel confirms. Brisk then puts or deletes the key
`a/`. Nobody wrote or deleted the key `a`, so after the partition it must be there, or in `plait lost`. In the control
Brisk is not cut off, and has seen `a`."""

import sys
import time

from _s3 import body, client, code, flushing, until
from rig import at, check, dev, up, verdict

CONTROL = "control" in sys.argv
up("--s3", sites="arden,brisk,corvel")
arden, brisk = flushing(client()), client("brisk")
reader = client()
arden.create_bucket(Bucket="bkt")
arden.put_object(Bucket="bkt", Key="delete/a/")
until(lambda: body(brisk, "delete/a/") == b"")
if not CONTROL:
    dev("partition", "brisk")
arden.delete_object(Bucket="bkt", Key="delete/a/")
for key in ("put/a", "delete/a"):
    arden.put_object(Bucket="bkt", Key=key, Body=b"results")
if CONTROL:
    until(lambda: body(brisk, "delete/a") == b"results")
time.sleep(0.2)
codes = {
    "put": code(lambda: brisk.put_object(Bucket="bkt", Key="put/a/")),
    "delete": code(lambda: brisk.delete_object(Bucket="bkt", Key="delete/a/")),
}
brisk.put_object(Bucket="bkt", Key="done")
dev("heal")
until(lambda: body(reader, "done") == b"", 60)
lost = list(at(container="bkt").lost())
for verb, outcome in codes.items():
    got, is_kept = body(reader, f"{verb}/a"), any(it.path == f"{verb}/a" for it in lost)
    check(
        f"a after the {verb} of a/ ({outcome})",
        got == b"results" or is_kept,
        f"{got}, in plait lost: {is_kept}",
    )
print("conflicts:", list(at(container="bkt").conflicts()))

verdict("the flushed object to be there")
