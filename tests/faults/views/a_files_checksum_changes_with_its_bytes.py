"""Two versions of a file come from one archive, so they have one mtime, and they have one size. `fs.copy` puts the second in the
place of the first. fsspec's `checksum` and `ukey` must change, as on its local file system, and a `filecache` with `check_files`
must give the new bytes. In the control the mtimes differ."""

import os
import sys

import fsspec
from rig import TMP, check, run, up, verdict

up()
local = TMP / "unpacked"
local.mkdir()
for name, content, later in ("v1", b"threshold=0.05", 0), ("v2", b"threshold=0.01", "control" in sys.argv):
    (local / name).write_bytes(content)
    os.utime(local / name, (1.7e9 + later,) * 2)
run("plait", "cp", "-r", local, "plait://c/d", check=True)

for name, protocol, top in ("a local disk (control)", "file", local), ("Plait", "plait", "c/d"):
    fs = fsspec.filesystem(protocol)
    cache = fsspec.filesystem("filecache", fs=fs, cache_storage=str(TMP / protocol), check_files=True)
    path = f"{top}/current"
    fs.copy(f"{top}/v1", path)
    keys, first = (fs.checksum(path), fs.ukey(path)), cache.open(path).read()
    run("sleep", "0.1")
    fs.copy(f"{top}/v2", path)
    changed = fs.checksum(path) != keys[0] and fs.ukey(path) != keys[1]
    check(f"{name}, keys", changed, "changed" if changed else "the same for other bytes")
    cached, stored = cache.open(path).read(), fs.cat(path)
    check(f"{name}, filecache", cached == stored != first, f"{cached}, and the file has {stored}")

verdict("new keys and the new bytes")
