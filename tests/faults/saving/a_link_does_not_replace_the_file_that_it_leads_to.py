"""`latest` is a link to `run7.bam`. The user runs `plait cp -r`, or `plait mv`, from the link to that file.
The `cp` and `mv` of a local disk refuse, as fsspec's `mv` on Plait does. The command may succeed or fail, but
the file's bytes must still be there. In the control the target is another name."""

import sys

from rig import at, attempt, check, run, up, verdict

CONTROL = "control" in sys.argv
up()
s = at()
for name, command in ("copy", ["cp", "-r"]), ("move", ["mv"]):
    s.put(f"{name}/run7.bam", b"reads")
    s.symlink("run7.bam", f"{name}/latest")
    s.publish()
    code = run(
        "plait",
        *command,
        f"plait://c/{name}/latest",
        f"plait://c/{name}/{'other' if CONTROL else 'run7.bam'}",
    ).returncode
    left = attempt(lambda: at().get(f"{name}/run7.bam"))
    check(name, left == b"reads", f"exit code {code}, and the file gives {left!r}")

verdict("the file's bytes")
