"""Two of a site's five nodes are split off, and acknowledge an append. The majority takes a later one, and an S3 client notes the
object's date. Once the split has healed, no condition on that date may say "not modified". In the control there is no split."""

import time

from _s3 import body, client, until
from rig import A, check, dev, up, verdict
from triggers import CONTROL, at_node

up("--s3", "--node-links", "--threads", "1", nodes=5)
s3, few, most = client(), at_node("arden-4", "bkt", timeout=100), at_node("arden-0", "bkt", timeout=100)
most.put("log", b"old\n")  # So the majority has a copy.
few.put("other", b"")
few.wait_for(most.token(), 100)
most.wait_for(few.token(), 100)
until(lambda: body(s3, "log") == b"old\n", 100)
for node in () if CONTROL else A:
    dev("partition", node, "arden-3")
    dev("partition", node, "arden-4")
few.append("log", b"early\n")
time.sleep(2)  # The header has whole seconds.
most.append("log", b"late\n")
until(lambda: body(s3, "log")[-5:] == b"late\n", 100)
answer = s3.get_object(Bucket="bkt", Key="log")
date, cached = answer["LastModified"], answer["Body"].read()
check("the majority lacks the early append (control)", CONTROL or cached == b"old\nlate\n", cached)
dev("heal")
until(lambda: "early" in str(body(s3, "log")), 100)
present = body(s3, "log")
for condition, wrong in ("IfModifiedSince", "304"), ("IfUnmodifiedSince", present):
    got = body(s3, "log", **{condition: date})
    check(condition, present == cached or got != wrong, f"{got!r}, after {cached!r} became {present!r}")
verdict("no date to vouch for changed bytes")
