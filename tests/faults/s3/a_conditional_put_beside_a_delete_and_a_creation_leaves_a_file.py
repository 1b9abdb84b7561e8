"""In a partition Brisk deletes a key and creates it anew. Arden then replaces the old object with `If-Match`. In either
order of the two sites' calls the key has an object, so it must have one after the heal, and `plait lost` the other.
Control: Brisk replaces it with `If-Match` too."""

import sys

from _s3 import body, client
from rig import at, check, dev, up, verdict

up("--s3", sites="arden,brisk")
near, far = (client(site) for site in ("arden", "brisk"))
sessions = [at(site, container="bkt") for site in ("arden", "brisk")]
key = {"Bucket": "bkt", "Key": "state"}


def show_everywhere():
    for one, other in (sessions, sessions[::-1]):
        other.wait_for(one.site_token(), 60)


near.create_bucket(Bucket="bkt")
etag = near.put_object(**key, Body=b"old")["ETag"]
show_everywhere()
dev("partition", "brisk")
if "control" in sys.argv:
    far.put_object(**key, Body=b"brisk", IfMatch=etag)
else:
    far.delete_object(**key)
    far.put_object(**key, Body=b"brisk", IfNoneMatch="*")
near.put_object(**key, Body=b"arden", IfMatch=etag)
dev("heal")
show_everywhere()
shown, lost = body(near, "state"), [sessions[0].get_lost(it) for it in sessions[0].lost()]
is_kept = shown == b"brisk" or (shown == b"arden" and lost == [b"brisk"])
check("the object, and the lost writes", is_kept, [shown, lost])
verdict("one of the two objects")
