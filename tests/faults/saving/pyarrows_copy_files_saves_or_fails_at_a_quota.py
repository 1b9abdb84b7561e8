# also: call
"""A job uploads its results with `pyarrow.fs.copy_files`, and the container's quota has no room for one of
them. The call or the process must fail, as they do on a full local disk, unless every file is there. In
the control the quota is large enough. With `call`, the call itself must fail."""

import os
import sys
import time

from rig import CLUSTER, TMP, at, check, run, up, verdict

PROGRAM = """
import sys, fsspec, pyarrow.fs
pyarrow.fs.copy_files(sys.argv[1], "c/results", destination_filesystem=fsspec.filesystem("plait"))
print("returned")
"""
up()
at().put("input", b"x")
run(
    "plait",
    "admin",
    "quota",
    CLUSTER,
    "c",
    "--bytes",
    "1GiB" if "control" in sys.argv else "64KiB",
    check=True,
)
time.sleep(1.5)
(TMP / "results").mkdir()
files = {"calls.vcf": os.urandom(200_000), "done": b"ok"}
for name, content in files.items():
    (TMP / "results" / name).write_bytes(content)

done = run(sys.executable, "-c", PROGRAM, TMP / "results")
stored = at().get_many(f"results/{name}" for name in files)
missing = [name for name, content in zip(files, stored) if content != files[name]]
has_failed = not done.stdout if "call" in sys.argv else done.returncode
check(
    "the copy",
    has_failed or not missing,
    f"exit code {done.returncode}, stderr {done.stderr[-80:]!r}, missing {missing}",
)

verdict("every file, or a failure")
