"""Mode "r+": "If the file's bytes, mode or metadata have changed since it was opened, close() raises StaleError."
Another session of the site appends, puts or deletes, and that call returns. Only then is the update closed. It must
raise, or keep the other's change. The control publishes the other's change before the close."""

import sys

import fsspec
from rig import at, attempt, check, refused, up, verdict

CONTROL = "control" in sys.argv
up(sites="arden,brisk", nodes=3)
fs, other = fsspec.filesystem("plait"), at()
changes = {
    "append": (lambda path: other.append(path, b"row\n"), lambda got: got and b"row" in got),
    "put": (lambda path: other.put(path, b"0000 new body\n"), lambda got: got and b"new body" in got),
    "delete": (lambda path: other.delete(path), lambda got: got is None),
}
for name, (change, is_kept) in changes.items():
    undone = []
    for k in range(20):
        path = f"{name}-{k}"
        fs.pipe(f"c/{path}", b"0000 old body\n")
        file = fs.open(f"c/{path}", "r+b")
        file.write(b"1")
        change(path)
        if CONTROL:
            other.publish()
        outcome = attempt(file.close)
        other.flush()  # It says that the change is safe at two sites.
        with at() as fresh:
            if not refused(outcome) and not is_kept(fresh.get_many([path])[0]):
                undone.append(path)
    listed = {it.path for it in [*other.lost(), *other.conflicts()]}
    check(
        f"{name}s that returned before close(), and that it undid with no error",
        not undone,
        f"{len(undone)} of 20, {len(listed & set(undone))} of them in lost or conflicts",
    )

verdict("StaleError, or the other session's change")
