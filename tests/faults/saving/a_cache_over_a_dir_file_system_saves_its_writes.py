"""Modes "a" and "x" save their bytes through a cache over fsspec's `DirFileSystem`, or they fail.

The control has the cache directly over Plait.
"""

import sys

import fsspec
from rig import TMP, attempt, check, refused, up, verdict

up()
plain = fsspec.filesystem("plait")
below, top = (
    (plain, "c/run/") if "control" in sys.argv else (fsspec.filesystem("dir", path="c/run", fs=plain), "")
)


def write(cache, name, mode):
    with cache.open(top + name, mode) as file:
        file.write(b"new")


for kind in ("simplecache", "filecache"):
    cache = fsspec.filesystem(kind, fs=below, cache_storage=f"{TMP}/{kind}")
    plain.pipe(f"c/run/{kind}-ab", b"old ")
    for mode, wanted in (("ab", b"old new"), ("xb", b"new")):
        name = f"{kind}-{mode}"
        outcome = attempt(lambda it=(cache, name, mode): write(*it))
        got = attempt(lambda name=name: plain.cat(f"c/run/{name}"))
        check(name, refused(outcome) or got == wanted, (outcome, got))
verdict("the bytes at the site, or an error")
