# xfail
"""`If-Modified-Since` does not say "not modified" of bytes that another site's late write has changed.

In the control, that write is the later one.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent.parent / "s3"))

import fsspec
from _s3 import body, client
from rig import at, check, dev, up, verdict

up("--s3", sites="arden,brisk")
arden, s3 = at(container="bkt", timeout=100), client()
arden.put("table", b"old\n")
brisk = at("brisk", "bkt", after=arden.token(), timeout=100)
dev("partition", "brisk")
if "control" not in sys.argv:
    brisk.put("table", b"new\n")
time.sleep(2)  # The header has whole seconds.
with fsspec.open("plait://bkt/table", "ab") as file:
    file.write(b"more\n")
cached = s3.head_object(Bucket="bkt", Key="table")["LastModified"]
time.sleep(2)
if "control" in sys.argv:
    brisk.put("table", b"new\n")
dev("heal")
arden.wait_for(brisk.token(), 100)
check("the object (control)", body(s3, "table") == b"new\n", body(s3, "table"))
date = s3.head_object(Bucket="bkt", Key="table")["LastModified"]
check("Last-Modified", date >= cached, f"{cached} and then {date}")
got = body(s3, "table", IfModifiedSince=cached)
check("If-Modified-Since", got == b"new\n", got)
verdict("a date that does not go back, and the new bytes")
