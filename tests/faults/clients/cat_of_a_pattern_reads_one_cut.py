"""fsspec's `cat` "reads a container's files at one cut". One session puts a part, and then a manifest with the number of
parts. Each answer of `cat("c/d/*")` and of `cat("c/d", recursive=True)` must have every part that its manifest counts.
The control names the files in a list."""

import sys
import time

import fsspec
from rig import at, check, forks, up, verdict

CONTROL = "control" in sys.argv
PARTS = 600
up()


def write(folder):
    with at() as session:
        for k in range(1, PARTS + 1):
            session.put(f"{folder}/part-{k}", b"x")
            session.put(f"{folder}/manifest", b"%d" % k)
            time.sleep(0.002)


fs = fsspec.filesystem("plait")
for folder, read in ("a", lambda: fs.cat("c/a/*")), ("b", lambda: fs.cat("c/b", recursive=True)):
    names = [f"c/{folder}/manifest", *(f"c/{folder}/part-{k + 1}" for k in range(PARTS))]
    fs.pipe(names[0], b"0")
    writer, answers, torn = forks.Process(target=write, args=(folder,)), 0, []
    writer.start()
    while writer.is_alive():
        files = fs.cat(names, on_error="omit") if CONTROL else read()
        answers += 1
        if int(files[names[0]]) > len(files) - 1:
            torn.append(f"a manifest of {int(files[names[0]])} beside {len(files) - 1} parts")
    assert writer.exitcode == 0 and answers
    check(
        f"answers for {'a pattern' if folder == 'a' else 'a tree'} that no cut shows",
        not torn,
        f"{len(torn)} of {answers} {torn[:1]}",
    )

verdict("no manifest without the parts that were written before it")
