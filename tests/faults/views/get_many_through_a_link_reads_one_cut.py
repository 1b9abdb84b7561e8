"""A writer makes `run/data` and then the marker `done`, and later removes the marker and then the data, again
and again. So no cut has the marker without the data. Readers ask for both in one `get_many`, and name the
data through the link `current`. No answer may have the marker and lack the data. The control names the data
without the link."""

import sys
import time

from rig import at, attempt, check, now, parallel, refused, up, verdict

up(nodes=3)
with at() as session:
    session.mkdir("run")
    session.symlink("run", "current")
data, end = "run/data" if "control" in sys.argv else "current/data", now() + 20


def work(number):
    session, calls, torn = at(), 0, 0
    while now() < end:
        if number == 0:
            session.put("run/data", b"data")
            session.put("done", b"done")
            session.publish()
            time.sleep(0.005)
            session.delete_many(["done", "run/data"])
            session.publish()
        elif not refused(found := attempt(lambda: session.get_many(["done", data]))):
            calls += found[0] is not None
            torn += found == [b"done", None]
    return calls, torn


calls, torn = map(sum, zip(*parallel(work, 3)))
check("readers saw the marker (control)", calls > 100, f"{calls} times")
check("answers with the marker and without the data", torn == 0, f"{torn} of {calls}")
verdict("each get_many reads one cut")
