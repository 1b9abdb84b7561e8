"""One `cat_ranges` through `simplecache::` or `filecache::` gives ranges of one version of a file that another process keeps replacing.

The control reads without a cache.
"""

import itertools
import sys
import time

import fsspec
from rig import at, check, forks, now, up, verdict

RANGES = 50


def replace():
    session = at()
    for version in itertools.count(1):
        session.put("table", b"%08d" % version * RANGES)
        time.sleep(0.1)


up()
with at() as session:
    session.put("table", b"0" * 8 * RANGES)
forks.Process(target=replace, daemon=True).start()
edges = list(range(0, 8 * RANGES + 1, 8))
for cache in "simplecache::", "filecache::":
    fs, path = fsspec.url_to_fs(f"{'' if 'control' in sys.argv else cache}plait://c/table")
    seen, end = set(), now() + 30
    while True:
        versions = set(fs.cat_ranges([path] * RANGES, edges[:-1], edges[1:], on_error="raise"))
        seen |= versions
        if len(versions) > 1 or len(seen) > 20 or now() > end:
            break
    check(f"the versions in one call of {cache}", len(versions) == 1, sorted(versions))
verdict("ranges of one version")
