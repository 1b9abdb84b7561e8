"""`simplecache` shows what was written through it, also to `cat_ranges` of a name that begins with `plait://`.

The control's name has no protocol.
"""

import sys

import fsspec
from rig import TMP, attempt, check, refused, up, verdict

up()
name = "c/calls.vcf" if "control" in sys.argv else "plait://c/calls.vcf"
cache = fsspec.filesystem("simplecache", target_protocol="plait", cache_storage=str(TMP / "cache"))
cache.pipe(name, b"old")
attempt(lambda: cache.cat_ranges([name], [0], [3]))
cache.pipe(name, b"new")
check("cat (control)", cache.cat(name) == b"new", cache.cat(name))
ranges = attempt(lambda: cache.cat_ranges([name], [0], [3]))
check("cat_ranges", refused(ranges) or ranges == [b"new"], ranges)
verdict("the new bytes")
