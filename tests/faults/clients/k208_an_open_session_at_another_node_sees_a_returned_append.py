# xfail sometimes
"""docs/fsspec.md: "Each write is published before it returns, and nothing is cached, so a site's processes see each other's
writes." After each `flush()` of an append, sessions that are open at the site's other nodes read the file. They must see
the append. The control reads through fsspec at those nodes."""

import re
import sys
from pathlib import Path

import fsspec
from rig import CLUSTER, A, at, attempt, check, config, up, verdict

CONTROL, COUNT = "control" in sys.argv, 500
up(sites="arden,brisk", nodes=3)
for node in A:  # A client file that lists only this node.
    address = re.search(r'bind = "(.*)"', (CLUSTER / node / "node.toml").read_text())[1]
    text = re.sub(
        r"nodes = \[.*?\]", f'nodes = ["{address}"]', Path(config()).read_text(), count=1, flags=re.S
    )
    Path(config(node)).write_text(text)
    Path(config(node)).chmod(0o600)
systems = {node: fsspec.filesystem("plait", config=config(node)) for node in A}
sessions, stale = {node: at(node) for node in A}, 0
for home in A:
    with systems[home].open(f"c/{home}", "ab") as file:
        for k in range(1, COUNT + 1):
            file.write(b"x")
            file.flush()
            node = [it for it in A if it != home][k % 2]
            stale += (
                attempt(lambda: systems[node].cat_file(f"c/{home}") if CONTROL else sessions[node].get(home))
                != b"x" * k
            )
check("reads that lacked an append which had returned", not stale, f"{stale} of {3 * COUNT}")

verdict("no stale read")
