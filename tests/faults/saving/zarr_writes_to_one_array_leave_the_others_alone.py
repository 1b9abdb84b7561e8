"""A zarr group has an array for each reference name of a SAM file: "chr1", "chr2", and "*" for unmapped
reads. The user fills the array "*", of which one chunk is all zeros. As on a local disk, the other arrays
must keep their values; the write may be refused. The same holds for making the array "*1", a star allele,
with overwrite=True beside "*41". The control uses "x" for "*"."""

import sys

import zarr
from rig import TMP, attempt, check, up, verdict

CONTROL = "control" in sys.argv
up()
STAR = "x" if CONTROL else "*"
for label, url in ("local (control)", TMP / "group"), ("Plait", "plait://c/group"):
    group = zarr.open_group(url, mode="w")

    def fill(name, values, **options):
        group.create_array(name, shape=(4,), chunks=(2,), dtype="i4", **options)[:] = values

    def read(name):
        return group[name][:].tolist() if name in group else "gone"

    for name in "chr1", "chr2":
        fill(name, [1, 2, 3, 4])
    attempt(lambda: fill(STAR, [0, 0, 5, 6]))
    check(f"chr1 and chr2, {label}", (seen := [read("chr1"), read("chr2")]) == [[1, 2, 3, 4]] * 2, seen)

    fill("chr1", [1, 2, 3, 4], overwrite=True)
    made = attempt(lambda: fill(STAR + "41", [1, 2, 3, 4])) is None
    attempt(lambda: fill(STAR + "1", [5, 6, 7, 8], overwrite=True))
    seen = {name: read(name) for name in ["chr1"] + [STAR + "41"] * made}
    check(f"the neighbours of {STAR}1, {label}", all(it == [1, 2, 3, 4] for it in seen.values()), seen)

verdict("the other arrays unchanged")
