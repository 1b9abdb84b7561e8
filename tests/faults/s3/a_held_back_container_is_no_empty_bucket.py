"""A step at Arden follows a large upload, and writes the first file of a new container. That reaches Brisk before the upload,
so Brisk holds it back. Every interface there must treat the container like one that nobody has written to. Above all it is not
empty, and no mirror of it empties a local folder."""

import os
import shutil

import fsspec
from _s3 import body, client, code, rclone, until
from rig import TMP, at, attempt, check, config, run, up, verdict

up("--s3", "--rtt", "40", "--mbit", "2", sites="arden,brisk", nodes=2)
s3, fs, local = client("brisk"), fsspec.filesystem("plait", config=config("brisk")), TMP / "mirror"
local.mkdir()
(local / "calls.vcf").write_text("yesterday's")


def command(*args):
    return run("plait", "--config", config("brisk"), *args).returncode


def in_session(call):
    with at("brisk", "results") as session:
        return call(session)


PROBES = {
    "ListObjects": lambda: code(lambda: s3.list_objects_v2(Bucket="results")),
    "ListMultipartUploads": lambda: code(lambda: s3.list_multipart_uploads(Bucket="results")),
    "HeadBucket": lambda: code(lambda: s3.head_bucket(Bucket="results")),
    "GetObject": lambda: body(s3, "calls.vcf", "results"),
    "ListBuckets": lambda: "results" in [it["Name"] for it in s3.list_buckets()["Buckets"]],
    "fsspec's ls": lambda: fs.ls("results"),
    "fsspec's find": lambda: fs.find("results"),
    "fsspec's walk": lambda: list(fs.walk("results", on_error="raise")),
    "Python's list": lambda: in_session(lambda it: list(it.list())),
    "plait ls": lambda: command("ls", "results"),
    "plait find": lambda: command("find", "results"),
    "plait du": lambda: command("du", "results"),
    "plait cp": lambda: command("cp", "-r", "--delete", "plait://results", local),
}
if shutil.which("rclone"):
    options = "--retries", "1", "--low-level-retries", "1"
    PROBES["rclone sync"] = lambda: rclone("sync", *options, "p:results", local, site="brisk").returncode


def answers():
    return {name: repr(attempt(probe)) for name, probe in PROBES.items()}


unwritten = answers()
assert unwritten["ListObjects"] == "'NoSuchBucket'" and "[]" not in unwritten.values(), unwritten
with at("arden", "inputs") as uploader:
    uploader.put("reads.bam", os.urandom(40 << 20))
    token = uploader.token()
with at("arden", "results", after=token) as step:
    step.put("calls.vcf", b"today's")
# This fails until the site has heard of a write, whether or not that shows.
until(lambda: command("lost", "results") == 0, 60)
held = answers()
assert not in_session(lambda it: it.exists("calls.vcf")), "the upload has arrived"
for name, answer in held.items():
    check(name, answer == unwritten[name], answer)
check("the local folder", os.listdir(local) == ["calls.vcf"], os.listdir(local))
verdict("the answers for a container that does not exist")
