"""Sends odd requests to the S3 endpoint and the console of a cluster of its own, for so many seconds.

Each must get a whole answer, and none a server's error. It has no feedback from coverage.
"""

import collections
import random
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from urllib.parse import quote

from conftest import running
from harness import BINARY
from s3 import Bucket, Site, fetch

NUMBERS = [str(it) for it in (0, 1, 2, -1, 1000, 10001, 2**31 - 1, 2**32, 2**63 - 1, 2**64 - 1, 2**64)]
WORDS = ["a", "d", "link", "runs", "/", "/", ".", "..", "-", "*", '"', ",", "@", "%", " ", "é", "\0", "\x01"]
WORDS += ["\U0010ffff", "x" * 1020, ".plait-s3", "null", "url", "CRC32", "REPLACE", "AAAAAA==", *NUMBERS]
LISTING = ["prefix", "delimiter", "encoding-type"]
# Each call's method, whether it has a key, its fixed query, and its parameters and headers.
CALLS = [
    ("GET", False, "", [*LISTING, "marker", "max-keys"], []),
    ("GET", False, "list-type=2", [*LISTING, "continuation-token", "start-after", "max-keys"], []),
    ("GET", False, "uploads=", [*LISTING, "key-marker", "upload-id-marker", "max-uploads"], []),
    ("GET", True, "", ["partNumber"], ["range", "if-range", "if-match", "if-modified-since"]),
    ("GET", True, "", ["uploadId", "max-parts", "part-number-marker"], []),
    ("PUT", True, "", [], ["if-none-match", "x-amz-meta-a", "x-amz-checksum-crc32", "content-md5"]),
    ("PUT", True, "", [], ["x-amz-copy-source", "x-amz-metadata-directive"]),
    ("PUT", True, "", ["uploadId", "partNumber"], ["x-amz-copy-source", "x-amz-copy-source-range"]),
    ("POST", True, "", ["uploadId"], ["x-amz-mp-object-size"]),
    ("DELETE", True, "", [], ["if-match"]),
]


def text() -> str:
    return "".join(random.choices(WORDS, k=random.choice([1, 1, 1, 2, 3, 5])))


def s3_request(upload: str) -> tuple[str, str, bytes | None, dict[str, str]]:
    def value(name: str) -> str:
        span = "bytes=" + "-".join(random.choices([*NUMBERS, ""], k=2))
        likely = {"uploadId": upload, "x-amz-copy-source": "runs/d/a", "range": span}
        usual = likely.get(name.removeprefix("x-amz-copy-source-"), random.choice(NUMBERS))
        return usual if random.random() < 0.6 else text()

    def some(names: list[str]) -> dict[str, str]:
        return {name: value(name) for name in random.sample(names, random.randint(0, len(names)))}

    method, has_key, fixed, parameters, headers = random.choice(CALLS)
    key = "/" + quote(random.choice(["a", "link/a", text()])) if has_key else ""
    pairs = [f"{name}={quote(it, safe='')}" for name, it in some(parameters).items()]
    query = "&".join(filter(None, [fixed, *pairs]))
    part = f"<Part><PartNumber>{value('')}</PartNumber><ETag>{text()}</ETag></Part>"
    body = {"PUT": b"data", "POST": f"<CompleteMultipartUpload>{part}</CompleteMultipartUpload>".encode()}
    stated = {name: quote(it, safe='/=*",') for name, it in some(headers).items()}
    return method, f"/runs{key}?{query}".rstrip("?"), body.get(method), stated


def main() -> None:
    answers: collections.Counter[tuple[str, int]] = collections.Counter()
    with tempfile.TemporaryDirectory() as folder, running(Path(folder), "--s3", "--sites=arden") as cluster:
        site = Site.of(cluster, "arden")
        bucket = Bucket(site.client(), "runs")
        bucket.create_bucket()
        bucket.put("d/a", b"data")
        upload = bucket.create_multipart_upload(Key="a")["UploadId"]
        with cluster.connect("arden", "runs") as session:
            session.symlink("d", "link")
        command = [BINARY, "--config", cluster.config("arden"), "console"]
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as console:
            try:
                assert console.stdout
                url, end = console.stdout.readline().split()[-1], time.monotonic() + float(sys.argv[1])
                while time.monotonic() < end:
                    request = s3_request(upload)
                    status, body = site.send(*request)
                    assert status < 500 or status == 501, (request, body)
                    answers["s3", status] += 1
                    view = random.choice(["files", "after", "history", "conflicts", "download"])
                    address = f"{view}/{random.choice(['', 'runs/', 'runs/'])}{quote(text())}"
                    status, body = fetch("GET", url + address + random.choice(["", "", "", "%ff", "%"]))
                    assert status < 500, (address, body)
                    answers["console", status] += 1
            finally:
                console.kill()
    print(sorted(answers.items()))


if __name__ == "__main__":
    main()
