"""Two workers at one site take turns. The first renames or creates a file, or swaps a link by a rename. Once
that has returned, the second renames the file into another directory, or a file of its own through the link.
The later call must find what the earlier one did. In the control the second waits for the first's token."""

import sys

from rig import at, attempt, check, refused, up, verdict

TURNS = 30
up(nodes=3)
first, second = at(), at()
after_rename = after_create = replaced = 0


def hand_over(always=False):
    if always or "control" in sys.argv:
        second.wait_for(first.token())


for k in range(TURNS):
    first.put_many({f"new/{k}": b"task", f"{k}/run1/result": b"finished", f"{k}/run2/input": b""})
    first.symlink("run1", f"{k}/current")
    first.symlink("run2", f"{k}/next")
    second.put(f"tmp/{k}", b"the second run's")
    hand_over(always=True)
    first.rename(f"new/{k}", f"taken/{k}")
    hand_over()
    after_rename += refused(attempt(lambda: second.rename(f"taken/{k}", f"done/{k}")))

    first.create(f"made/{k}", b"task")
    hand_over()
    after_create += refused(attempt(lambda: second.rename(f"made/{k}", f"moved/{k}")))

    first.rename(f"{k}/next", f"{k}/current")
    hand_over()
    attempt(lambda: second.rename(f"tmp/{k}", f"{k}/current/result"))
    replaced += second.get(f"{k}/run1/result") != b"finished"

check("renames that missed a renamed file", not after_rename, f"{after_rename} of {TURNS}")
check("renames that missed a created file", not after_create, f"{after_create} of {TURNS}")
check("renames that replaced a file below the link's old target", not replaced, f"{replaced} of {TURNS}")
verdict("each rename to find what the change of name before it did")
