"""A directory that fsspec's `makedirs` has made sure of must stay when it is emptied, as on a local disk.

The control makes each directory by itself, before anything is written below it.
"""

import sys

import fsspec
from rig import TMP, check, up, verdict

control = "control" in sys.argv
up()


def collect(fs, top):
    """Clears the last run's results, and moves the new ones there."""
    if control:
        fs.makedirs(f"{top}/results")
    fs.pipe({f"{top}/results/old.vcf": b"old", f"{top}/s1.vcf": b"sample 1", f"{top}/s2.vcf": b"sample 2"})
    fs.makedirs(f"{top}/results", exist_ok=True)
    fs.rm(fs.ls(f"{top}/results", detail=False))
    for name in ("s1.vcf", "s2.vcf"):
        fs.mv(f"{top}/{name}", f"{top}/results")


def parent(fs, top):
    """Here `makedirs` itself makes the directory, as a parent."""
    if control:
        fs.makedirs(f"{top}/results")
    fs.makedirs(f"{top}/results/tmp")
    fs.pipe({f"{top}/s1.vcf": b"sample 1", f"{top}/s2.vcf": b"sample 2"})
    fs.rmdir(f"{top}/results/tmp")
    for name in ("s1.vcf", "s2.vcf"):
        fs.mv(f"{top}/{name}", f"{top}/results")


def after(job, fs, top):
    job(fs, top)
    return {name.removeprefix(f"{top}/"): fs.cat(name) for name in fs.find(top)}


for job in (collect, parent):
    local = after(job, fsspec.filesystem("file", auto_mkdir=True), f"{TMP}/{job.__name__}")
    check(
        "on a local disk (control)",
        local == {"results/s1.vcf": b"sample 1", "results/s2.vcf": b"sample 2"},
        local,
    )
    got = after(job, fsspec.filesystem("plait"), f"c/{job.__name__}")
    check(job.__name__, got == local, got)
verdict("both samples in results/")
