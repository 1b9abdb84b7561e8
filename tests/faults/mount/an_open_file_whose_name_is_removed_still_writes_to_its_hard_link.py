"""A program has `a` open for appending. Another mount links it as `b`. The program's own mount then removes `a`, or renames
a new file onto it. The program appends, syncs and closes. `b` must have that line, unless a call or the mount fails.
Control: the program's own mount makes the link."""

import os

from _mounts import CONTROL, read, site_with_mounts, unmount
from rig import attempt, check, refused, verdict

one, two = site_with_mounts()
results = {}
for how in ("unlink", "replace"):
    (one / how).mkdir()
    here, linker = one / how, (one if CONTROL else two) / how
    (here / "new").write_bytes(b"")
    file = os.open(here / "a", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
    os.write(file, b"first\n")
    os.fsync(file)
    os.link(linker / "a", linker / "b")
    removal = attempt(
        lambda: os.unlink(here / "a") if how == "unlink" else os.rename(here / "new", here / "a")
    )
    calls = [lambda: os.write(file, b"second\n"), lambda: os.fsync(file), lambda: os.close(file)]
    results[how] = [removal, *(attempt(call) for call in calls)]
code = unmount(one)
for how, outcomes in results.items():
    got = read(two / how / "b")
    is_told = code != 0 or any(refused(it) for it in outcomes)
    check(
        how,
        got == b"first\nsecond\n" or is_told,
        f"b has {got}, the calls gave {outcomes}, the mount exits with {code}",
    )
verdict("both lines in b, or an error")
