"""A mount empties a log on an idle, healthy cluster with a 10 s window. The other site's `remote_age` metric
must not count a write as seconds late, and no watch or follow may see anything when the window ends. Control:
it truncates to one byte."""

import re
import sys
import threading
import time

from rig import B, at, check, config, mount, run, up, verdict


def age():
    pages = (run("plait", "--config", config("brisk"), "metrics", node, check=True).stdout for node in B)
    return sum(float(it) for page in pages for it in re.findall(r'_sum\{stage="remote_age"\} (\S+)', page))


up("--retention", "10s", "--rtt", "10", sites="arden,brisk", nodes=3)
top, session, events = mount("c"), at(), []
session.append("log", b"line\n")
session.publish()
run("truncate", "-s", "1" if "control" in sys.argv else "0", top / "log", check=True)
session.wait_for(session.site_token())
session.append("log", b"last\n")
far = at("brisk", after=session.token())
for stream in far.watch(""), far.follow("log"):
    threading.Thread(target=lambda it=stream: [events.append(event) for event in it], daemon=True).start()
time.sleep(2)
before, seen = age(), len(events)
time.sleep(60)
check("events of an idle file", len(events) == seen, events[seen:])
check("seconds that remote_age has gained", age() - before < 3, round(age() - before, 1))
verdict("no sign of a late write")
