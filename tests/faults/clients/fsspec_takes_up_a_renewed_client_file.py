"""fsspec must use a client file that was issued again at the same path, once the old key is refused.

The control gives the new file another name.
"""

import sys
import time

import fsspec
from rig import CLUSTER, TMP, at, attempt, check, now, plait, refused, run, up, verdict

up()
with at() as s:
    s.put("qc.txt", b"passed")
old = TMP / "kim.toml"
new = TMP / "kim2.toml" if "control" in sys.argv else old


def issue(file, lasts):
    run(
        "plait",
        "credential",
        CLUSTER,
        "arden",
        "kim",
        "--write",
        "c",
        "--expires",
        lasts,
        "--output",
        file,
        check=True,
    )


def read(file, **options):
    return attempt(lambda: fsspec.filesystem("plait", config=str(file), **options).cat("c/qc.txt"))


issue(old, "6s")
check("before the expiry (control)", read(old) == b"passed", "read")
began = now()
while not refused(read(old)):
    assert now() - began < 30, "the credentials never expired"
    time.sleep(0.5)
old.unlink()
issue(new, "90d")
check("plait.connect with the new file (control)", plait.connect(new, "c").get("qc.txt") == b"passed", "read")
for name, options in [
    ("fsspec", {}),
    ("a new file system, with skip_instance_cache", {"skip_instance_cache": True}),
]:
    got = read(new, **options)
    check(name, got == b"passed", repr(got))
verdict("the valid client file to work")
