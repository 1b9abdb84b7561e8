"""Each site has an endpoint with `--abandon-after 6s`, in place of a day. An upload at Arden gets a part every second,
also while Brisk is cut off for 12 s. It was never idle, so it must complete after the partition. The control has no
partition."""

import re
import subprocess
import sys
import time

from _s3 import MIB, body, client, code, until
from rig import CLUSTER, check, dev, spawn, up, verdict

CONTROL = "control" in sys.argv
up("--s3", sites="arden,brisk")


def endpoint(site):
    command = [
        "plait",
        "s3",
        "--users",
        CLUSTER / f"{site}.s3/users",
        "--listen",
        "127.0.0.1:0",
        "--abandon-after",
        "6s",
    ]
    line = spawn(command, stdout=subprocess.PIPE, text=True).stdout.readline()
    return client(site, url=re.search(r"http://[\d.:]+", line)[0])


arden, brisk = endpoint("arden"), endpoint("brisk")
arden.create_bucket(Bucket="bkt")
upload = dict(
    Bucket="bkt", Key="big", UploadId=arden.create_multipart_upload(Bucket="bkt", Key="big")["UploadId"]
)
parts, content = [], lambda number: bytes([number]) * (5 * MIB)


def send_part():
    number = len(parts) + 1
    parts.append(
        {
            "PartNumber": number,
            "ETag": arden.upload_part(**upload, PartNumber=number, Body=content(number))["ETag"],
        }
    )
    time.sleep(1)


def finish():
    while body(arden, "from-brisk") != b"":
        assert len(parts) < 70, "the partition did not end"
        send_part()
    arden.complete_multipart_upload(**upload, MultipartUpload={"Parts": parts})


arden.put_object(Bucket="bkt", Key="from-arden")
send_part()
until(lambda: body(brisk, "from-arden") == b"", 3)
if not CONTROL:
    dev("partition", "brisk")
for _ in range(12):
    send_part()
brisk.put_object(Bucket="bkt", Key="from-brisk")
dev("heal")
outcome = code(finish)
is_whole = body(arden, "big") == b"".join(content(it["PartNumber"]) for it in parts)
check("the upload", outcome == "ok" and is_whole, f"{outcome} after {len(parts)} confirmed parts")

verdict("the upload to complete")
