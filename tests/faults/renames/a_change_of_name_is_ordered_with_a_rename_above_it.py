# heavy
"""One program renames the directory `from` onto the empty directory `to`, while another, in a second mount or in Python,
changes a name below one of the two. The files afterwards must be what one of the two orders gives, for the calls that
succeeded. The second call starts a little later in each try."""

import os
import time

import fsspec
from rig import TMP, at, attempt, check, mount, no_replace, refused, threads, timed, up, verdict

TRIES = 40


def create(path, flags):
    file = os.open(path, os.O_CREAT | os.O_WRONLY | flags)
    try:
        os.write(file, b"mine")
    finally:
        os.close(file)


def create_in_python(top):
    fs.pipe_file(f"c/{top}/to/report", b"mine", mode="create")


def keeps_both(files):
    return {b"mine", b"staged"} <= set(files.values())


def has_left(files):
    return "to/sub/task" not in files


def has_followed(files):
    return not any(name.startswith("from/") for name in files)


# Each with what must hold if both calls succeed.
CHANGES = {
    "rename into": (
        lambda top: os.rename(other / top / "mine", other / top / "to/report"),
        lambda files: b"mine" in files.values(),
    ),
    "RENAME_NOREPLACE": (lambda top: no_replace(other / top / "mine", other / top / "to/report"), keeps_both),
    "O_EXCL": (lambda top: create(other / top / "to/report", os.O_EXCL), lambda files: False),
    "link": (lambda top: os.link(other / top / "mine", other / top / "to/report"), lambda files: False),
    "Python's x": (create_in_python, lambda files: False),
    "unlink": (lambda top: os.unlink(other / top / "from/sub/task"), has_left),
    "rename out": (lambda top: os.rename(other / top / "from/sub/task", other / top / "taken"), has_left),
    "Python's rename": (lambda top: session.rename(f"{top}/from/sub/task", f"{top}/taken"), has_left),
    "rename of a directory": (
        lambda top: os.rename(other / top / "from/sub", other / top / "taken"),
        has_left,
    ),
    "rmdir": (lambda top: os.rmdir(other / top / "from/empty"), lambda files: "to/empty" not in files),
    "mkdir": (lambda top: os.mkdir(other / top / "from/sub/new"), has_followed),
    "symlink": (lambda top: os.symlink("task", other / top / "from/sub/new"), has_followed),
    "creation": (lambda top: create(other / top / "from/sub/new", os.O_TRUNC), has_followed),
}
RENAMERS = [
    lambda top: os.rename(one / top / "from", one / top / "to"),
    lambda top: renamer.rename(f"{top}/from", f"{top}/to"),
]


def prepare(top):
    session.put_many({f"{top}/from/report": b"staged", f"{top}/from/sub/task": b"", f"{top}/mine": b"mine"})
    session.mkdir(f"{top}/to"), session.mkdir(f"{top}/from/empty")
    token = session.token()
    renamer.wait_for(token)
    for place in one, other:
        os.getxattr(place, f"user.plait.after.{token}")


def race(top, calls, delay):
    """The files afterwards, or None if a call failed."""
    prepare(top)
    outcomes = [None, None]

    def call(k):
        time.sleep(max(0, delay if k else -delay))
        outcomes[k] = attempt(lambda: calls[k](top))

    threads(call, 2)
    assert not all(map(refused, outcomes)), outcomes
    session.wait_for(session.site_token())
    found = {it.path.removeprefix(f"{top}/"): it for it in session.list(top, recursive=True)}
    files = {
        name: session.get(it.path) if it.size > 0 and "new" not in name else b"" for name, it in found.items()
    }
    return None if any(map(refused, outcomes)) else files


up(nodes=3)
session, renamer, fs = at(), at(), fsspec.filesystem("plait")
session.put("first", b"")
session.publish()
one, other = mount("c", TMP / "one"), mount("c", TMP / "other")
# The first change at a new site waits for a read lease's term, which would spread the tries far apart.
(one / "warm").mkdir()
prepare("timed")
usual, _ = timed(lambda: RENAMERS[0]("timed"))

for number, (name, (change, holds)) in enumerate(CHANGES.items()):
    results = [
        race(f"{number}-{k}", [RENAMERS[k % 2], change], usual * (1.25 * k / TRIES - 0.25))
        for k in range(TRIES)
    ]
    wrong = [files for files in results if files is not None and not holds(files)]
    check(name, not wrong, f"{len(wrong)} of {TRIES} fit no order {wrong[:1]}")

crossing = [
    lambda top: os.rename(one / top / "from", one / top / "to/inside"),
    lambda top: os.rename(other / top / "to", other / top / "from/inside"),
]
seconds, results = timed(lambda: [race(f"crossing-{k}", crossing, 0) for k in range(TRIES)])
check("two directories that move into each other", results == [None] * TRIES and seconds < 30, results)
verdict("every outcome to be that of one order")
