"""A user clears out all but the samples that start with `k`, by the manual's pipe of `plait find` into `plait rm`.
She writes the pattern as find(1) and bash take it: `[^k]*`. Plait must match the same files, or refuse the pattern.
The control writes `[!k]*`."""

import sys

from rig import at, check, run, sh, up, verdict

CONTROL = "control" in sys.argv
up()
with at() as s:
    for name in ("keep1.bam", "keep2.bam", "tmp1.bam", "7.bam", "s[1].fq"):
        s.put(f"run/{name}", b"ACGT")

for pattern, wanted in (
    ("[0-9]*" if CONTROL else "[[:digit:]]*", ["c/run/7.bam"]),
    ("s[[]1].fq" if CONTROL else r"s\[1\].fq", ["c/run/s[1].fq"]),
):
    found = run("plait", "find", "c/run", "--name", pattern)
    check(
        f"--name '{pattern}'",
        found.returncode or found.stdout.split() == wanted,
        f"exit {found.returncode}, {found.stdout.split()}",
    )

pattern = "[!k]*" if CONTROL else "[^k]*"
sh(f"plait find c/run --name '{pattern}' -0 | xargs -r -0 -n1 plait rm")
left = sorted(it.path for it in at().list("run"))
check(f"left after removing '{pattern}'", {"run/keep1.bam", "run/keep2.bam"} <= set(left), left)

verdict("a pattern to match as in find(1), or to be refused")
