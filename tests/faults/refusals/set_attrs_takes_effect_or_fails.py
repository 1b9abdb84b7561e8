# also: full
"""A user sets the mode and a metadata key of a directory that exists through its files. `stat` in the same
session must show them, or `set_attrs` must raise. Variant: `full` (a key of a file that has nearly 1 MiB of
metadata gets a longer value; it must then have the new value, or the call must raise and leave the old one).
The control makes the directory with `mkdir` first."""

import sys

from rig import at, attempt, check, refused, up, verdict

up()
session = at()
if "full" in sys.argv:
    session.put("file", b"", {"key": "old"})
    for k in range(16):
        attempt(lambda: session.set_attrs("file", {f"{k:x}": "v" * 65500}))
    outcome = attempt(lambda: session.set_attrs("file", {"key": "n" * 5000}))
    value = session.stat("file").meta.get("key")
    check(
        "the key",
        value == ("old" if refused(outcome) else "n" * 5000),
        f"the call gave {outcome!r}, and the value is {value!r:.20}",
    )
else:
    if "control" in sys.argv:
        session.mkdir("patients")
    session.put("patients/p1.vcf", b"x")
    outcome = attempt(lambda: session.set_attrs("patients", {"consent": "withdrawn"}, mode=0o700))
    found = session.stat("patients")
    is_set = (found.mode, dict(found.meta)) == (0o700, {"consent": "withdrawn"})
    check(
        "the directory",
        refused(outcome) or is_set,
        f"the call gave {outcome!r}, and stat {found.mode:o} {dict(found.meta)}",
    )
verdict("an acknowledged change of attributes shows")
