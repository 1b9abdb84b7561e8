# xfail
"""Brisk has begun a transaction in its SQLite database when it is cut off. It commits that one and three more, while
Arden renames the directory. After the heal the database must be sound, and have all commits unless a late file has
them. Control: the first transaction begins after the cut, so the rename takes no journal along."""

import contextlib
import os
import sqlite3
import sys
import time

from rig import TMP, at, check, dev, mount, now, up, verdict


def meet():
    for token in [os.getxattr(top, "user.plait.token").decode() for top in (near, far)]:
        session.wait_for(token, timeout=60)
        for top in (near, far):
            os.getxattr(top, f"user.plait.after.{token}")


def late_files():
    return [it.path for it in session.list() if ".late-" in it.path]


def insert(database):
    database.execute("insert into results values (?)", (os.urandom(3000),))


up(sites="arden,brisk")
session = at()
near, far = (mount("c", TMP / site, site) for site in ("arden", "brisk"))
(far / "run").mkdir()
with contextlib.closing(sqlite3.connect(far / "run/db")) as database:
    database.execute("create table results(x)")
    if "control" not in sys.argv:
        insert(database)
    meet()
    dev("partition", "brisk")
    (near / "run").rename(near / "done")
    while database.execute("select count(*) from results").fetchone() < (4,):
        insert(database)
        database.commit()
dev("heal")
meet()
deadline = now() + 20
while now() < deadline and late_files():
    time.sleep(0.2)
meet()
print([it.path for it in session.list(recursive=True)])
with contextlib.closing(sqlite3.connect(far / "done/db")) as database:
    try:
        found = [
            database.execute(it).fetchone()[0]
            for it in ("pragma integrity_check", "select count(*) from results")
        ]
    except sqlite3.DatabaseError as error:
        found = [str(error), None]
check(
    "the state and the rows", found == ["ok", 4] or (found[0] == "ok" and late_files()), [found, late_files()]
)
verdict("a sound database with its four rows")
