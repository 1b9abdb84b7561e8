"""A URL that Plait does not know is refused wherever a local target is expected. It must not become a folder named "s3:"."""

import os
from functools import partial

import fsspec
from rig import TMP, at, attempt, check, refused, run, up, verdict

up()
with at() as session:
    session.put("results/calls.vcf", b"calls")
session, fs = at(), fsspec.filesystem("plait")
(here := TMP / "here").mkdir()
os.chdir(here)
FILE = "c/results/calls.vcf"


def cp(*arguments):
    if (done := run("plait", "cp", *arguments)).returncode:
        raise ValueError(done.stderr)


CALLS = {
    "cp -r": lambda to: cp("-r", "plait://c/results", to),
    "cp into": lambda to: cp(f"plait://{FILE}", f"{to}/"),
    "download": lambda to: session.download("results", to),
    "get": lambda to: fs.get("c/results", to, recursive=True),
    "get of a list": lambda to: fs.get([FILE], [to]),
    "get_file": lambda to: fs.get_file(FILE, to),
}
for name, call in CALLS.items():
    for url in "s3://backup/results", "gs://backup/x", "simplecache::s3://backup/x":
        outcome = attempt(partial(call, url))
        check(f"{name} to {url}", refused(outcome) and not os.listdir(), f"{outcome!r}, {os.listdir()}")
for number, call in enumerate(CALLS.values()):
    call(f"./ftp://{number}")
fs.get(FILE, f"file://{here}/by-url")
made = sorted(os.listdir("ftp:")), (here / "by-url").read_bytes()
check("local paths (control)", made == (list("012345"), b"calls"), made)
verdict("a refusal, and no local folder")
