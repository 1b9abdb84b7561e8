"""A session with early views runs `find` over 60,000 files. After the first match, another session renames a folder within that tree, so every
cut has 60,000 files. `find` must give that many. A view from before the rename must also keep its answer.
With `control`, the reader has ordinary views."""

import time
from collections import Counter

from rig import at, attempt, check, refused, up, verdict
from triggers import CONTROL

up("--rtt", "40", sites="arden,brisk", nodes=2)
writer = at()
writer.put_many({f"run/todo/{k:05}": b"x" for k in range(60_000)})
writer.publish()
reader = at(early=not CONTROL)
view, matches = reader.view(), reader.find("run")
found = [next(matches)]
writer.rename("run/todo", "run/work")
writer.publish()
time.sleep(1)


def by_folder(files):
    return dict(Counter(it.path.split("/")[1] for it in files))


got = attempt(lambda: by_folder([*found, *matches]))
check("one call of find", refused(got) or got == {"todo": 60_000}, got)
listed, got = by_folder(view.list("run", recursive=True)), attempt(lambda: by_folder(view.find("run")))
check("find in a view", refused(got) or got == listed, f"find gives {got}, and list {listed}")
verdict("the files of one cut")
