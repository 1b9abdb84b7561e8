"""A worker at Brisk has used a container through fsspec. Brisk is taken away from it, and added back.

Its session may end, but a file system has no other to offer, so later calls must work. In the control Brisk stays."""

import sys

import fsspec
from rig import CLUSTER, at, attempt, check, config, run, up, verdict


def place(sites):
    run("plait", "admin", "place", CLUSTER, "genomes", "--sites", sites, "--wait", check=True)


def new_file_system():
    return fsspec.filesystem("plait", config=config("brisk"), skip_instance_cache=True)


up("--rtt", "10", sites="arden,brisk")
place("arden,brisk")
fs = fsspec.filesystem("plait", config=config("brisk"))
fs.pipe("genomes/input", b"reads")
assert fs.cat("genomes/input") == b"reads"
if "control" not in sys.argv:
    place("arden")
place("arden,brisk")

got = attempt(lambda: at("brisk", "genomes").get("input"))
check("a new session (control)", got == b"reads", got)
for _ in range(3):
    attempt(lambda: fs.cat("genomes/input"))
got = attempt(lambda: new_file_system().cat("genomes/input"))
check("the fourth read, through a new file system", got == b"reads", repr(got))
verdict("the file, since no disk and no write was lost")
