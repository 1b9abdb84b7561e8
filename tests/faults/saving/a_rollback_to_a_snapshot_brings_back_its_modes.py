"""The rollback of docs/jobs.md must bring back a snapshot's modes.

The control's mistake changes bytes and no mode.
"""

import sys

from rig import at, check, mount, run, sh, up, verdict

control = "control" in sys.argv
up()
with at() as s:
    s.mkdir("run7/bin")
    s.put("run7/bin/step.sh", b"#!/bin/sh\necho ran\n", mode=0o755)
    s.put("run7/calls.vcf", b"calls\n", mode=0o644)
top = mount("c") / "run7"
PATHS = ["run7", "run7/bin", "run7/bin/step.sh", "run7/calls.vcf"]


def modes():
    with at() as s:
        return {path: f"{s.stat(path).mode:o}" for path in PATHS}


before = modes()
run("plait", "snapshot", "create", "c", "before-cleanup", check=True)
sh(f"echo spoilt > {top}/calls.vcf", check=True)
if not control:
    sh(f"chmod -R go-rwx {top} && chmod a-x {top}/bin/step.sh", check=True)
got = run("plait", "cp", "-r", "--delete", "plait://c@before-cleanup/run7", "plait://c/run7")
check("the bytes are back (control)", got.returncode or at().get("run7/calls.vcf") == b"calls\n", "yes")
wrong = [f"{path} is {mode} and was {before[path]}" for path, mode in modes().items() if mode != before[path]]
said = (got.stdout + got.stderr).strip()
check(
    "the modes",
    not wrong and got.returncode == 0,
    f"{', '.join(wrong) or 'as before'}; exit {got.returncode}, output {said!r}",
)
verdict("the snapshot's modes")
