"""At one sound site, a session's delete or put returns. A program in a mount then opens that name, appends and closes it.
Those bytes must follow what the session left. So must those of fsspec's mode "ab"."""

import os

import fsspec
from rig import TMP, at, attempt, check, config, mount, up, verdict

ROUNDS = 30


def append(file):
    with file:
        file.write(b"<2nd>")


def only_existing(path, flags):
    return os.open(path, flags & ~os.O_CREAT)


def put(name):
    session.put(name, b"<1st>")


up(nodes=3)
session, top = at(), mount("c")
(own_config := TMP / "own.toml").symlink_to(config())
fs = fsspec.filesystem("plait", config=str(own_config))
OPENERS = {
    "a mount": lambda name: open(top / name, "ab"),
    "a mount, without O_CREAT": lambda name: open(top / name, "ab", opener=only_existing),
    "fsspec": lambda name: fs.open(f"c/{name}", "ab"),
}
WRITES = {
    "a delete": (True, lambda name: session.delete_many([name]), b""),
    "a put": (True, put, b"<1st>"),
    "a first put": (False, put, b"<1st>"),
}
trials = [(one, other) for one in OPENERS for other in WRITES if "O_CREAT" not in one or other != "a delete"]
for folder, (opener, write) in enumerate(trials):
    existed, call, left = WRITES[write]
    names = [f"{folder}/{number}" for number in range(ROUNDS)]
    session.put_many((name, b"<old>") for name in [f"{folder}/stays", *names * existed])
    os.getxattr(top, f"user.plait.after.{session.token()}")
    errors = []
    for name in names:
        assert len(os.listdir(top / str(folder))) > 0  # The mount takes a lease.
        call(name)
        errors += filter(None, [attempt(lambda: append(OPENERS[opener](name)))])
    session.wait_for(session.site_token())
    wrong = [data for data in session.get_many(names) if data != left + b"<2nd>"]
    check(
        f"wrong files after {write} and {opener}",
        not wrong + errors,
        f"{len(wrong)} {wrong[:1]} {errors[:1]}",
    )
verdict("each closed append to follow the write before it")
