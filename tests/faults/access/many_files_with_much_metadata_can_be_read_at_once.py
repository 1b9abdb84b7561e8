"""256 small files have each gathered just under the 1 MiB of metadata that a file may have. A user reads them
with one `get_many`, on a healthy site. The call must give their bytes, or be refused as too large at once; it
must not wait out its time-out and call the site unavailable. With `control` each file has 64 KiB of
metadata."""

import sys

from rig import at, check, plait, refused, timed, up, verdict

up(nodes=3)
paths = [f"d/{k}" for k in range(256)]
with at() as s:
    s.put("first", b"x")
    for k in range(1 if "control" in sys.argv else 16):
        s.set_attrs("first", {f"key{k}": "v" * 65000})
    for path in paths:
        s.copy("first", path)
s = at()
check("one at a time (control)", all(s.get(path) == b"x" for path in paths), "all read")
seconds, got = timed(lambda: s.get_many(paths))
is_fine = isinstance(got, plait.InvalidError) and seconds < 10 if refused(got) else got == [b"x"] * 256
check("get_many", is_fine, f"{repr(got)[:150]} after {seconds:.1f} s")
verdict("the bytes, or a prompt refusal")
