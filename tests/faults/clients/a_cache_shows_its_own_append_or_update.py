"""A read through fsspec's cache has what the process has appended or updated through that cache.

The trigger is one read while the file is open for writing. The control leaves that out.
"""

import sys

import fsspec
from rig import TMP, attempt, check, up, verdict

up()
plain = fsspec.filesystem("plait")
for kind in ("simplecache", "filecache"):
    cache = fsspec.filesystem(kind, target_protocol="plait", cache_storage=f"{TMP}/{kind}")
    for mode, wanted in (("ab", b"old new"), ("r+b", b"new ")):
        name = f"c/{kind}-{mode[0]}"
        plain.pipe(name, b"old ")
        with cache.open(name, mode) as file:
            if "control" not in sys.argv:
                attempt(lambda cache=cache, name=name: cache.open(name).close())
            file.write(b"new")
        check("the site has it (control)", plain.cat(name) == wanted, plain.cat(name))
        with cache.open(name) as file:
            got = file.read()
        check(f"{kind} after {mode}", got == wanted, got)
verdict("the process to read its own write")
