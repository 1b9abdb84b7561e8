# also: link
"""No condition on a date says "not modified" of bytes that another site's late write has changed, and the date does not
go back. The late write voids a later append, or lands under one. With `link`, it points a link at an older file, and no date counts."""

import sys
import time
from datetime import timedelta

import fsspec
from _s3 import body, client
from rig import at, check, dev, up, verdict

WANTED = {"link": b"new\n"} if "link" in sys.argv else {"voided": b"new\n", "log": b"old\nnew\nmore\n"}

up("--s3", sites="arden,brisk")
arden, s3 = at(container="bkt", timeout=100), client()
arden.put_many({"voided": b"old\n", "log": b"old\n", "local": b"old\n", "later": b"old\n", "older": b"new\n"})
arden.symlink("log", "link")
brisk = at("brisk", "bkt", after=arden.token(), timeout=100)
dev("partition", "brisk")
brisk.put("voided", b"new\n")
brisk.append("log", b"new\n")
brisk.symlink("older", "link")
time.sleep(2)  # The header has whole seconds.
for key in ("voided", "log", "later"):
    with fsspec.open(f"plait://bkt/{key}", "ab") as file:
        file.write(b"more\n")
arden.append("local", b"more\n")
arden.publish()
cached = {key: s3.head_object(Bucket="bkt", Key=key)["LastModified"] for key in (*WANTED, "local", "later")}
time.sleep(2)
brisk.put("later", b"new\n")
dev("heal")
arden.wait_for(brisk.token(), 100)

listed = {it["Key"]: it["LastModified"] for it in s3.list_objects_v2(Bucket="bkt")["Contents"]}
for key, wanted in WANTED.items():
    check(f"{key} (control)", body(s3, key) == wanted, body(s3, key))
    date = s3.head_object(Bucket="bkt", Key=key)["LastModified"]
    is_right = listed[key] == date and (date >= cached[key] or key == "link")
    check(f"{key}'s Last-Modified", is_right, f"{cached[key]} and then {date}")
    got = [
        body(s3, key, IfModifiedSince=cached[key]),
        body(s3, key, IfUnmodifiedSince=cached[key]),
        body(s3, key, IfModifiedSince=date + timedelta(seconds=1)),
    ]
    check(
        f"{key}'s conditions", got == [wanted, "PreconditionFailed", wanted if key == "link" else "304"], got
    )
got = body(s3, "local", IfModifiedSince=cached["local"])
check("a file that only one session has changed (control)", got == "304", got)
got = body(s3, "later", IfModifiedSince=cached["later"])
check("a file that the other site has replaced later (control)", got == b"new\n", got)
verdict("dates that do not go back, and the new bytes")
