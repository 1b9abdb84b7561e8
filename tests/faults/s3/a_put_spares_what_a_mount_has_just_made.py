"""A program in a mount writes, syncs and closes the file `a`, or makes the directory `a`. After that has returned, it
puts the key of the other kind through S3: `a/` after the file, and `a` after the directory. The put must be refused, or
leave what the mount made. In the control the program first waits until S3 lists the name."""

import os
import sys
import time

from _s3 import client, code, until
from rig import at, check, mount, up, verdict

CONTROL = "control" in sys.argv
ROUNDS = 100
up("--s3", nodes=3)
s3 = client()
s3.create_bucket(Bucket="bkt")
place = mount("bkt")


def write(path):
    with open(path, "xb", buffering=0) as file:
        file.write(b"results")
        os.fsync(file.fileno())


pairs = {
    "a file, then a put of a/": (write, "/", {}),
    "a file, then a put of a/ with If-None-Match": (write, "/", {"IfNoneMatch": "*"}),
    "mkdir, then a put of a with If-None-Match": (os.mkdir, "", {"IfNoneMatch": "*"}),
}
for number, (name, (make, end, options)) in enumerate(pairs.items()):
    names = [f"{number}-{k:03}" for k in range(ROUNDS)]
    for it in names:
        make(place / it)
        if CONTROL:
            until(lambda: s3.list_objects_v2(Bucket="bkt", Prefix=it, Delimiter="/")["KeyCount"])
        code(lambda: s3.put_object(Bucket="bkt", Key=it + end, **options))
    time.sleep(1)
    session = at(container="bkt")
    replaced = sum(session.stat(it).is_dir == (make is write) for it in names)
    check(name, not replaced, f"replaced in {replaced} of {ROUNDS}")

verdict("the mount's files and directories to stay")
