"""A zarr array with the standard crc32c codec comes out of an archive with fixed mtimes, and is uploaded. A
new version, in which every value differs, is then copied over it with `plait cp -r`, and exported
over the old one in the same way. If the command succeeds, the target must have the new values. The control
leaves out the codec."""

import os
import sys

import numpy
import zarr
from rig import TMP, check, run, up, verdict

CONTROL = "control" in sys.argv
up()
codecs = None if CONTROL else [zarr.codecs.Crc32cCodec()]


def version(seed):
    values = numpy.random.default_rng(seed).integers(0, 2**32, 64000, dtype="u4")
    zarr.create_array(
        folder := TMP / f"v{seed}", shape=values.shape, chunks=(8000,), dtype="u4", compressors=codecs
    )[:] = values
    for path in folder.rglob("*"):
        os.utime(path, (1_700_000_000, 1_700_000_000))
    return folder, values


(old, _), (new, values) = version(1), version(2)
run("plait", "cp", "-r", old, "plait://c/array", check=True)
run("plait", "cp", "-r", new, "plait://c/new", check=True)
for name, source, target in ("upload", new, "plait://c/array"), ("download", "plait://c/new", old):
    code = run("plait", "cp", "-r", source, target).returncode
    wrong = (zarr.open_array(target, mode="r")[:] != values).sum()
    check(name, code or not wrong, f"exit code {code}, {wrong} of {len(values)} values are old")

verdict("the new values")
