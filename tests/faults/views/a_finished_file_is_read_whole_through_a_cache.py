"""A job at Arden closes a file whose end is still on a slow link. A reader at Brisk opens it through one of fsspec's caches of
whole files, and must get all of it."""

import os

import fsspec
from commands import until
from rig import TMP, at, attempt, check, config, mount, up, verdict

up("--mbit", "8", "--rtt", "20", sites="arden,brisk")
here, brisk = mount("c"), at("brisk")
os.environ["PLAIT_CONFIG"] = config("brisk")
for cache in "simplecache", "filecache":
    with open(here / cache, "wb", buffering=0) as file:
        file.write(b"start")
        assert until(lambda: attempt(lambda: brisk.stat(cache).size) == 5, 60)
        (here / "ahead").write_bytes(os.urandom(6_000_000))
        file.write(b"end")
    url, options = f"{cache}::plait://c/{cache}", {cache: {"cache_storage": str(TMP / cache)}}
    with fsspec.open(url, **options) as file:
        got = file.read()
    check(cache, got == b"startend", got)
verdict("the whole file")
