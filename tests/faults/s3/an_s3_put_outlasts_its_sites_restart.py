# xfail soon
"""Jobs keep putting a key of their own through S3, with no condition, while all the site's nodes are killed and started again.
No put may fail for a lost lock, since nobody else has touched its key. With `control`, only one node restarts."""

import os
import signal
import threading

import boto3
import botocore.config
import botocore.exceptions
from rig import CLUSTER, A, at, check, dev, kill, pid_of, up, verdict
from triggers import CONTROL, until

JOBS = 6

os.environ["AWS_EC2_METADATA_DISABLED"] = "true"
up("--s3", nodes=3)
with at(container="box") as session:
    session.put("first", b"")
env = dict(it.split("=", 1) for it in (CLUSTER / "arden.s3.env").read_text().splitlines() if "=" in it)
s3 = boto3.client(
    "s3",
    endpoint_url=env["PLAIT_S3_ENDPOINTS"].split(",")[0],
    aws_access_key_id=env["AWS_ACCESS_KEY_ID"],
    aws_secret_access_key=env["AWS_SECRET_ACCESS_KEY"],
    region_name="any",
    config=botocore.config.Config(retries={"total_max_attempts": 1}, read_timeout=120, proxies={}),
)
counts, errors, is_over = [0] * JOBS, [], threading.Event()


def job(k):
    while not is_over.is_set():
        try:
            s3.put_object(Bucket="box", Key=f"job{k}", Body=b"x")
            counts[k] += 1
        except botocore.exceptions.ClientError as error:
            errors.append(str(error))


def await_puts():
    before = list(counts)
    assert until(lambda: all(counts[k] > before[k] + 2 for k in range(JOBS)), 120), errors


jobs = [threading.Thread(target=job, args=(k,), daemon=True) for k in range(JOBS)]
for thread in jobs:
    thread.start()
nodes = A[:1] if CONTROL else A
for _ in range(2):
    await_puts()
    for pid in [pid_of(node) for node in nodes]:
        os.kill(pid, signal.SIGKILL)
    kill(*nodes)
    dev("up")
await_puts()
is_over.set()
for thread in jobs:
    thread.join()
lost = [error for error in errors if "lock has expired" in error]
check("puts that failed for a lost lock", not lost, f"{len(lost)} {lost[:1]}")
verdict("a restart to delay an uncontested put, and not to fail it")
