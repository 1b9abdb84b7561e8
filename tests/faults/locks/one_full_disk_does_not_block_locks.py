# needs root
"""One of seven machines has a disk that is 80% full, and another program then takes the rest, while jobs
write through that node. They move to the other machines, which have room, and go on. Exclusive creation,
`mkdir` and `flock` must go on too, each within 15 s. In the control the disk fills while nobody writes. Needs
root, and strace, which shows that a write met the full disk."""

from one_full_disk import up_with_a_full_disk
from rig import (
    at,
    check,
    mount,
    refused,
    run,
    timed,
    verdict,
)

up_with_a_full_disk()


def must_succeed(name, call):
    seconds, outcome = timed(call)
    check(name, not refused(outcome) and seconds < 15, f"{outcome!r} after {seconds:.0f} s")


def lock():
    if (done := run("flock", place / "plain", "true")).returncode:
        raise OSError(done.stderr)


names, place = (f"new{number}" for number in range(1000)), mount("c")
must_succeed("an exclusive creation", lambda: at().create(next(names), b"data"))
must_succeed("mkdir in a mount", lambda: (place / next(names)).mkdir())
must_succeed("flock", lock)
print(run("plait", "health").stdout.strip())

verdict("locks and exclusive creation to go on while one machine of seven is full")
