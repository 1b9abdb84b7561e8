# xfail
# also: copy
# also: link; xfail
# also: link-and-remove; xfail
# also: linked-while-open; xfail
# also: control
"""A job at Arden closes a file whose end is still on a slow link. Brisk then renames it, in each interface. The new name must have
all of it. With `copy` a Python session copies it instead, and with `link` a mount links it, and may then remove the first name.
With `linked-while-open` another mount at Arden has made the link, and Brisk only reads. The control does all that after `catch_up`."""

import os
import sys

import fsspec
from commands import until
from rig import TMP, at, attempt, check, config, mount, run, up, verdict

up("--mbit", "8", "--rtt", "20", sites="arden,brisk")
here, beside, there = mount("c"), mount("c", TMP / "beside"), mount("c", TMP / "there", "brisk")
os.environ["PLAIT_CONFIG"] = config("brisk")
brisk, fs = at("brisk"), fsspec.filesystem("plait")
RENAMES = {
    "mount": lambda old, new: os.rename(there / old, there / new),
    "command": lambda old, new: run("plait", "mv", f"c/{old}", f"c/{new}", check=True),
    "fsspec": lambda old, new: fs.mv(f"c/{old}", f"c/{new}"),
    "session": brisk.rename,
}
WAYS = {
    **RENAMES,
    "copy": brisk.copy,
    "link": lambda old, new: os.link(there / old, there / new),
    "link-and-remove": lambda old, new: (os.link(there / old, there / new), os.unlink(there / old)),
    "linked-while-open": lambda *_: None,
}

for way in WAYS if "control" in sys.argv else sys.argv[1:] or RENAMES:
    old, new = f"{way}.old", f"{way}.new"
    with open(here / old, "wb", buffering=0) as file:
        file.write(b"start")
        os.fsync(file.fileno())
        if way == "linked-while-open":
            os.link(beside / old, beside / new)
        name = new if way == "linked-while-open" else old
        assert until(lambda: attempt(lambda: (there / name).stat().st_size) == 5, 60)
        (here / "ahead").write_bytes(os.urandom(1_000_000 if "control" in sys.argv else 6_000_000))
        file.write(b"end")
    if "control" in sys.argv:
        brisk.catch_up(timeout=60)
    WAYS[way](old, new)
    first = at("brisk").get(new)
    brisk.catch_up(timeout=60)
    got = [first, brisk.get(new)]
    check(f"{way}, at once and after catching up", got == [b"startend"] * 2, got)
print([(it.path, it.size) for it in brisk.list()], brisk.lost())
verdict("the whole file")
