"""A user presses Ctrl-C while reading `chunks`, `follow`, `list` or `watch`, and then goes on with the same
iterator, as in a notebook. Iterators survive `KeyboardInterrupt`: they must give everything, or else raise,
and never skip in silence. Each is consumed by `list.extend`, so the user's own code can drop nothing. The
control sends no signal."""

import os
import signal
import sys
import time

import plait
from rig import at, check, spawn, up, verdict

CONTROL = "control" in sys.argv
up(nodes=3)
s, blob, FILES = at(), os.urandom(96 << 20), 60000
s.put("blob", blob)
s.put_many((f"d/{k:06}", b"") for k in range(FILES))
s.publish()
signal.signal(signal.SIGINT, signal.default_int_handler)


def consume(iterator):
    items, sender = [], None
    for _ in range(3):
        try:
            sender = sender or spawn(
                ["sh", "-c", "sleep 0.02" + ("" if CONTROL else f"; kill -INT {os.getpid()}")]
            )
            try:
                items.extend(iterator)
            except plait.Error:
                items = None
            sender.wait()
            time.sleep(0.05)
            break
        except KeyboardInterrupt:
            pass
    return items


for name, make, size, whole in [
    ("chunks", lambda: s.chunks("blob"), len, len(blob)),
    ("follow", lambda: s.follow("blob", timeout=1), len, len(blob)),
    ("list", lambda: s.list("d"), lambda _: 1, FILES),
    ("watch", lambda: s.watch("d", timeout=1), lambda _: 1, FILES),
]:
    runs = [consume(make()) for _ in range(5)]
    lacking = [whole - sum(map(size, items)) for items in runs if items is not None]
    check(name, not any(lacking), f"of {whole}, five runs lack {lacking}")

verdict("no item skipped")
