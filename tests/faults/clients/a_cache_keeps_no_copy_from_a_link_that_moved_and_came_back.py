# also: open
"""Once a link has moved on and back again, `simplecache` gives the bytes of the file that it leads to.

The cache downloads the link's file meanwhile. In the control the link moves on once more, to a third file.
"""

import random
import sys
import time

import fsspec
from rig import TMP, at, check, now, threads, up, verdict

up(nodes=3)
session = at()
session.put_many({name: name.encode() * (4 << 20) for name in ("v1", "v2", "v3")})
cache = fsspec.filesystem("simplecache", target_protocol="plait", cache_storage=str(TMP / "cache"))
last = "v3" if "control" in sys.argv else "v1"


def point(target):
    session.symlink(target, "current")
    session.publish()


def work(k):
    if k:
        point("v2")
        point(last)
    else:
        time.sleep(random.random() * 2 * delay)
        cache.open("c/current").close() if "open" in sys.argv else cache.cat("c/current")


end = now() + 20
for number in range(100):
    cache.clear_cache()
    began = now()
    point("v1")
    delay = now() - began
    threads(work, 2)
    if (found := cache.cat("c/current")[:2].decode()) != last or now() > end:
        break
check("a later read through the cache", found == last, f"{found} in round {number}")
verdict(last)
