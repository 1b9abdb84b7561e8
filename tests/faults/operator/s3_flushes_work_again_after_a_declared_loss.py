"""Jobs at Arden put objects through S3 every second. Corvel is lost in the middle of a large write to another
container. The operator retires it, and declares the range lost with `--let-in`. The sites are then caught up, and
`plait put --flush` works. A new S3 client's put with `x-plait-flush` must work too, at least on its fourth try.
With `control`, the operator only ends the lane."""

import os
import re
import sys
import threading
import time

import boto3
from botocore.config import Config
from botocore.exceptions import ClientError
from rig import CLUSTER, at, check, dev, kill, now, run, up, verdict

up("--rtt", "20", "--threads", "1", "--mbit", "8", "--s3", sites="arden,brisk,corvel")
env = dict(re.findall(r"(\w+)=['\"]?([^\s'\"]+)", (CLUSTER / "arden.s3.env").read_text()))


def client(flushes):
    s3 = boto3.session.Session().client(
        "s3",
        endpoint_url=env["AWS_ENDPOINT_URL"],
        aws_access_key_id=env["AWS_ACCESS_KEY_ID"],
        aws_secret_access_key=env["AWS_SECRET_ACCESS_KEY"],
        region_name="us-east-1",
        config=Config(retries={"total_max_attempts": 1}),
    )
    if flushes:
        s3.meta.events.register(
            "before-sign.s3.PutObject",
            lambda request, **_: request.headers.add_header("x-plait-flush", "true"),
        )
    return s3


def put(s3, key):
    try:
        s3.put_object(Bucket="results", Key=key, Body=b"x")
    except ClientError as error:
        return str(error)


def pipeline(s3):
    while not stop.wait(1):
        put(s3, "progress")


client(False).create_bucket(Bucket="results")
check(
    "a flushed put before the loss (control)", not (error := put(client(True), "first")), error or "confirmed"
)
# Each of the endpoint's threads has sessions of its own, and connections are dealt out among them.
stop = threading.Event()
jobs = [threading.Thread(target=pipeline, args=(client(False),), daemon=True) for _ in range(32)]
for job in jobs:
    job.start()

with at("corvel", "other") as session:
    session.put("large", os.urandom(24 << 20))
with at("corvel", "other") as session:
    session.put("note", session.get("large", 0, 10))
time.sleep(2)
dev("partition", "corvel")
kill("corvel-0", "corvel-1")
run("plait", "admin", "retire", "--yes", CLUSTER, "corvel", check=True)
began = now()
while not (lanes := {it["lane"] for it in at().status()["missing"]}):
    assert now() < began + 30, "nothing is listed as missing"
    time.sleep(1)
for lane in lanes:
    run(
        "plait",
        "admin",
        "declare-lost",
        "--yes",
        *([] if "control" in sys.argv else ["--let-in"]),
        CLUSTER,
        lane,
        check=True,
    )
run("plait", "health", "--strict", "--wait", "30s", check=True)
done = run("plait", "put", "--flush", "-", "results/by-command", input="x")
check("`plait put --flush` (control)", done.returncode == 0, f"exit {done.returncode} {done.stderr}")

began = now()
for tries in range(1, 5):
    if not (error := put(client(True), "final")):
        break
    time.sleep(10)
stop.set()
for job in jobs:
    job.join()
check(
    "a flushed put through S3", not error, f"try {tries}, {now() - began:.0f} s later: {error or 'confirmed'}"
)
verdict("flushes through S3 to work again")
