"""Files come and go in `d` while a watch is unread, for longer than the retention window but in the control."""

import os
import sys
import time

from rig import (
    at,
    attempt,
    check,
    disk_mib,
    now,
    refused,
    up,
)


def set_up():
    """Gives the writer."""
    up("--retention", "10m" if "control" in sys.argv else "1s")
    writer = at()
    writer.put("d/first", b"")
    writer.publish()
    return writer


def churn_and_judge(writer, watch, shown):
    names = [f"d/temporary{k}" for k in range(500)]
    writer.put_many((name, os.urandom(65536)) for name in names)
    writer.delete_many(names)
    writer.publish()
    full, end = disk_mib(), now() + (30 if "control" in sys.argv else 150)
    while now() < end and disk_mib() > full - 30:
        time.sleep(1)
    time.sleep(5)
    events = attempt(lambda: list(watch))
    strange = (
        [] if refused(events) else [it.path for it in events if it.kind == "delete" and it.path not in shown]
    )
    check("deletes of paths that were never shown", not strange, len(strange))
