"""rclone uploads two files, and stores their times in their metadata, and the MD5 of the one that goes in parts. A
program in a mount then writes other bytes of the same length. A later `rclone sync` from Plait must fetch those, and
`rclone md5sum` must not give the MD5 of the old bytes. In the control the new bytes come through S3."""

import os
import sys

from _s3 import MIB, body, client, rclone, until
from rig import TMP, check, mount, up, verdict

CONTROL = "control" in sys.argv
up("--s3")
s3 = client()
s3.create_bucket(Bucket="bkt")
(local := TMP / "local").mkdir()
sizes = {"small": 4096, "large": 11 * MIB}
for name, size in sizes.items():
    (local / name).write_bytes(os.urandom(size))
    os.utime(local / name, (1_700_000_000,) * 2)
# By default rclone sends files in parts from 200 MiB.
rclone("copy", "--s3-upload-cutoff", "5M", local, "p:bkt/data", check=True)
place, new = mount("bkt"), {name: os.urandom(size) for name, size in sizes.items()}
for name, data in new.items():
    if CONTROL:
        s3.put_object(Bucket="bkt", Key=f"data/{name}", Body=data)
    else:
        (place / "data" / name).write_bytes(data)
    until(lambda: body(s3, f"data/{name}") == data)

old_md5, said = (rclone("md5sum", it).stdout[:32] for it in (local / "large", "p:bkt/data/large"))
check(
    "rclone md5sum of large", said != old_md5, "the old bytes' MD5" if said == old_md5 else "not the old one"
)
synced = rclone("sync", "p:bkt/data", local)
for name, data in new.items():
    is_new = (local / name).read_bytes() == data
    check(f"{name} after rclone sync", is_new, f"exit code {synced.returncode}, has the new bytes: {is_new}")
fresh = rclone("copy", "--retries", "1", "p:bkt/data/large", TMP / "fresh")
check(
    "a new download of large",
    not fresh.returncode,
    f"exit code {fresh.returncode}, calls it corrupted: {'corrupted' in fresh.stderr}",
)

verdict("rclone to get the new bytes")
