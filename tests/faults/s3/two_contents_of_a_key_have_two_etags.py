"""Two files of one size lie in a directory that is renamed. One after the other they become the key `current`: by
CopyObject, or by a link that moves. The ETag of the first content must not match the second. In the control the files
are written in place, with no rename."""

import sys

from _s3 import body, client, code
from rig import at, check, up, verdict

CONTROL = "control" in sys.argv
up("--s3")
s3, session = client(), at(container="bkt")
s3.create_bucket(Bucket="bkt")
folder = "out" if CONTROL else "out.tmp"
session.put(f"{folder}/a", b"AAAAAAAA")
session.put(f"{folder}/b", b"BBBBBBBB")
if not CONTROL:
    session.rename("out.tmp", "out")
session.publish()


def by_copy(key, name):
    s3.copy_object(Bucket="bkt", Key=key, CopySource=f"bkt/out/{name}")


def by_link(key, name):
    session.symlink(f"out/{name}", "new")
    session.rename("new", key)
    session.publish()


for make in (by_copy, by_link):
    make(key := f"current_{make.__name__}", "a")
    first = s3.get_object(Bucket="bkt", Key=key, Range="bytes=0-3")
    head, etag = first["Body"].read(), first["ETag"]
    make(key, "b")
    assert (head, body(s3, key)) == (b"AAAA", b"BBBBBBBB")
    rest = body(s3, key, Range="bytes=4-", IfMatch=etag)
    check(f"{key}, the second range with If-Match", rest == "PreconditionFailed", f"{head} then {rest}")
    cached = body(s3, key, IfNoneMatch=etag)
    check(f"{key}, a get with If-None-Match", cached == b"BBBBBBBB", cached)
    put = code(lambda: s3.put_object(Bucket="bkt", Key=key, Body=b"made from A", IfMatch=etag))
    check(f"{key}, a put with If-Match", put == "PreconditionFailed", put)

verdict("the old ETag not to match the new bytes")
