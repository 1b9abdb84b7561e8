"""A job writes its result under a temporary name, and renames it over an object that was put meanwhile. A client that has the
earlier object asks whether it has been modified. In the control the result is written after that object."""

import os
import sys
import time

from _s3_environment import client, status
from rig import check, mount, up, verdict

up("--s3", nodes=3)
s3, result = client(), {"Bucket": "lab", "Key": "result"}
s3.create_bucket(Bucket="lab")
place = mount("lab")
(place / "result.tmp").write_text("new")
time.sleep(2.2)
s3.put_object(**result, Body=b"old")
cached = s3.head_object(**result)["LastModified"]
time.sleep(2.2)
if "control" in sys.argv:
    (place / "result.tmp").write_text("new")
os.rename(place / "result.tmp", place / "result")
time.sleep(1)
assert s3.get_object(**result)["Body"].read() == b"new"
answer = status(s3.get_object, **result, IfModifiedSince=cached)
check("If-Modified-Since", answer == 200, answer)
verdict("200 with the new bytes")
