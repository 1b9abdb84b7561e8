"""After each `flush()` of an append, another process reads the file at another of the site's nodes, through fsspec or a
new session. It must see the append. A session that is open already may lag, as docs/fsspec.md says."""

import fsspec
from rig import A, check, forks, up, verdict
from triggers import at_node, client_file

COUNT = 200
up(sites="arden,brisk", nodes=3)
files = {node: client_file(node) for node in A}


def read(node, path, is_new_session):
    if not is_new_session:
        return fsspec.filesystem("plait", config=files[node]).cat_file(f"c/{path}")
    with at_node(node) as session:
        return session.get(path)


stale = 0
with forks.Pool(1) as reader:
    for home in A:
        with fsspec.filesystem("plait", config=files[home]).open(f"c/{home}", "ab") as file:
            for k in range(1, COUNT + 1):
                file.write(b"x")
                file.flush()
                node = [it for it in A if it != home][k % 2]
                stale += reader.apply(read, (node, home, k % 5 == 0)) != b"x" * k
check("reads that lacked an append which had returned", not stale, f"{stale} of {3 * COUNT}")
verdict("no stale read")
