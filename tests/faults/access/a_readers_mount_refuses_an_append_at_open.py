"""A mount whose credentials may only read must refuse an append when the file is opened, where a shell sees it.

The control also gives `--read-only`.
"""

import os
import sys
import time

from rig import CLUSTER, MNT, TMP, at, attempt, check, run, spawn, up, verdict

control = "control" in sys.argv
up()
with at() as s:
    s.put("samples.tsv", b"s1\n")
ana = TMP / "ana.toml"
run("plait", "credential", CLUSTER, "arden", "ana", "--read", "c", "--output", ana, check=True)
with open(TMP / "log", "w") as log:
    process = spawn(["plait", "--config", ana, "mount", *["--read-only"] * control, "c", MNT], stderr=log)
while not os.path.ismount(MNT):
    assert process.poll() is None, "the mount did not start"
    time.sleep(0.05)
check("she can read (control)", (MNT / "samples.tsv").read_text() == "s1\n", "yes")
got = run("bash", "-c", "test -w samples.tsv", cwd=MNT)
check("test -w", got.returncode != 0, f"exit {got.returncode}")
got = run("bash", "-ec", "echo s2 >> samples.tsv", cwd=MNT)
time.sleep(0.5)
kept = at().get("samples.tsv")
check(
    "echo >>", got.returncode != 0, f"exit {got.returncode} {got.stderr.strip()!r}, and the file has {kept}"
)
attempt((MNT / "other").touch)
said = (TMP / "log").read_text()
check(
    "the mount's log speaks of room",
    "there is room" not in said,
    said.strip().rpartition("errors: ")[2] or "no",
)
verdict("the append to fail with an error that the shell sees")
