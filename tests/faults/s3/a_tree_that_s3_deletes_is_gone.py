"""A mount makes a tree, and s3fs deletes it recursively. It must then be gone, or the delete must fail. In the control S3 makes the tree."""

import os
import sys
import time

import s3fs
from _s3_environment import client
from rig import attempt, check, mount, refused, up, verdict

up("--s3", nodes=3)
s3 = client()
s3.create_bucket(Bucket="lab")
if "control" in sys.argv:
    s3.put_object(Bucket="lab", Key="out/year=2026/part-0", Body=b"x")
else:
    place = mount("lab")
    os.makedirs(place / "out/year=2026")
    (place / "out/year=2026/part-0").write_text("x")
time.sleep(1)
files = s3fs.S3FileSystem(use_listings_cache=False)
assert files.cat("lab/out/year=2026/part-0") == b"x"
outcome = attempt(lambda: files.rm("lab/out", recursive=True))
check(
    "after the delete", refused(outcome) or not files.exists("lab/out"), f"the bucket has {files.ls('lab')}"
)
verdict("the tree to be gone, or an error")
