"""A tree of small files is uploaded while other sessions make directories with the same names. For each name one of the
two must fail: a `mkdir` that has succeeded leaves a directory. In the control the directories are made first."""

import sys
import threading

from rig import TMP, at, attempt, check, up, verdict

NAMES = [f"{k:02}" for k in range(24)]
up()
(tree := TMP / "tree").mkdir()
for name in NAMES:
    (tree / name).write_bytes(b"results")
uploader, makers, replaced = at(), [at() for _ in range(4)], []


def make(session, paths, made):
    for path in paths:
        if attempt(lambda: session.mkdir(path)) is None:
            made.append(path)


for run in range(20):
    made = []
    uploader.mkdir(str(run))
    threads = [
        threading.Thread(target=make, args=(it, [f"{run}/{name}" for name in NAMES[k::4]], made))
        for k, it in enumerate(makers)
    ]
    [it.start() for it in threads]
    [it.join() for it in threads if "control" in sys.argv]
    attempt(lambda: uploader.upload(tree, str(run)))
    [it.join() for it in threads]
    [it.publish() for it in (uploader, *makers)]
    with at() as reader:
        kinds = {it.path: it.kind for it in reader.list(str(run))}
    assert len(kinds) == len(NAMES), kinds
    replaced += [path for path in made if kinds[path] != "directory"]
check("directories that were made, and are files", not replaced, replaced)
verdict("each name to go to one writer")
