# also: times
"""A writer makes the link `current` and then the marker `done`, and later removes the marker and then the
link, again and again. So no cut has the marker without `current/data`. Readers ask for both in one
`stat_many`, and no answer may have only the marker. Variant `times`: a writer adds numbered files to a
directory, and readers ask for the directory and the next files; its mtime must not be that of a file which
the same answer lacks. Control: the readers ask a fixed view."""

import sys
import time

from rig import at, attempt, check, now, parallel, refused, up, verdict

up(nodes=3)
with at() as session:
    session.put("run/data", b"data")
    session.mkdir("d")
    session.put("d/0", b"")
end = now() + (10 if "times" in sys.argv else 40)


def ask(session, paths):
    return attempt(lambda: (session.view() if "control" in sys.argv else session).stat_many(paths))


def links(number):
    session, calls, torn = at(), 0, 0
    while now() < end:
        if number == 0:
            session.symlink("run", "current")
            session.put("done", b"done")
            session.publish()
            session.delete_many(["done", "current"])
            session.publish()
        elif not refused(found := ask(session, ["done", "current/data"])):
            calls += found[0] is not None
            torn += found[0] is not None and found[1] is None
    return calls, torn


def times(number):
    session, calls, torn, last = at(), 0, 0, 0
    while now() < end:
        if number == 0:
            session.put(f"d/{(last := last + 1)}", b"")
            time.sleep(0.005)
        elif not refused(found := ask(session, ["d", *(f"d/{last + k}" for k in range(20))])):
            files = [stat for stat in found[1:] if stat]
            last += len(files) - 1
            if len(files) < 20 and last > 0:
                calls += 1
                torn += found[0].mtime_ns > files[-1].mtime_ns + 2_000_000
    return calls, torn


calls, torn = map(sum, zip(*parallel(times if "times" in sys.argv else links, 3)))
check("answers that were judged (control)", calls > 100, calls)
check("answers that no cut has", torn == 0, f"{torn} of {calls}")
verdict("each stat_many reads one cut")
