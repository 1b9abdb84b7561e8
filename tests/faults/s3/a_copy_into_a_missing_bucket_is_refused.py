"""The bucket `genomes` is placed at Arden alone. A CopyObject of 6 MiB names a bucket that does not exist, as after a
slip in typing. It must fail with NoSuchBucket, make no bucket, and bring no byte to Brisk. In the control the object has
4 KiB."""

import os
import sys
import time

from _s3 import MIB, body, client, code, until
from rig import CLUSTER, check, run, up, verdict

CONTROL = "control" in sys.argv
up("--s3", sites="arden,brisk")
run("plait", "admin", "place", CLUSTER, "genomes", "--sites", "arden", check=True)
arden, brisk = client(), client("brisk")
arden.create_bucket(Bucket="genomes")
arden.put_object(Bucket="genomes", Key="patient", Body=(data := os.urandom(4096 if CONTROL else 6 * MIB)))
check(
    "the placed object at Brisk (control)",
    (got := body(brisk, "patient", "genomes")) == "AccessDenied",
    got[:20],
)

copied = code(lambda: arden.copy_object(Bucket="genomse", Key="copy", CopySource="genomes/patient"))
check("the copy", copied == "NoSuchBucket", copied)
arden.create_bucket(Bucket="later")
until(lambda: code(lambda: brisk.head_bucket(Bucket="later")) == "ok")
time.sleep(3)
names = [it["Name"] for it in arden.list_buckets()["Buckets"]]
check("the buckets", "genomse" not in names, names)
got = body(brisk, "copy", "genomse")
check("a get at Brisk", got != data, "the placed bytes" if got == data else got)
files = [
    it for it in CLUSTER.glob("brisk-*/data/**/*") if it.is_file() and data[1000:1064] in it.read_bytes()
]
check("files on Brisk's disks with those bytes", not files, len(files))

verdict("NoSuchBucket, and no byte at Brisk")
