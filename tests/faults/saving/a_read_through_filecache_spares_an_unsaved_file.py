"""A program replaces a file through `filecache::`, and reads that name before the new bytes are saved: in a transaction, or
while the file is open. Unless a call fails, the site must then have the new bytes. The control reads afterwards."""

import sys

import fsspec
from rig import TMP, at, attempt, check, refused, up, verdict

up()
cache = fsspec.filesystem("filecache", target_protocol="plait", cache_storage=str(TMP / "cache"))


def read(path):
    if "control" not in sys.argv:
        cache.cat(path)


def in_a_transaction(path):
    with cache.transaction:
        cache.pipe(path, b"new")
        read(path)


def while_open(path):
    with cache.open(path, "wb") as file:
        file.write(b"new")
        read(path)


for replace in in_a_transaction, while_open:
    name = replace.__name__
    fsspec.filesystem("plait").pipe(f"c/{name}", b"old")
    outcome = attempt(lambda: replace(f"c/{name}"))
    stored = at().get(name), cache.cat(f"c/{name}")
    check(name, refused(outcome) or stored == (b"new", b"new"), f"{outcome!r}, and then {stored}")
verdict("the new bytes, or an error")
