"""Only Arden writes a SQLite database, and each commit adds a row to one table and counts it in another. Brisk only runs SELECT, with the default
options. Each commit must succeed and stay, and each answer at Brisk must be of a committed state."""

import contextlib
import os
import sqlite3
import time

from rig import TMP, at, check, forks, mount, up, verdict

COMMITS = 150


def execute(path, script, query="select 0"):
    with contextlib.closing(sqlite3.connect(path, isolation_level=None)) as database:
        return database.executescript(script).execute(query).fetchall()


def read():
    while not stop.wait(0.01):
        with contextlib.suppress(sqlite3.OperationalError):
            ((rows, count),) = execute(there / "db", "", "select (select count(*) from t), n from total")
            answers.value += 1
            wrong.value += rows != count


up("--rtt", "80", sites="arden,brisk")
here, there = mount("c", TMP / "here"), mount("c", TMP / "there", "brisk")
execute(here / "db", "create table t(n integer primary key, pad); create table total as select 0 as n")
os.getxattr(there, "user.plait.after." + os.getxattr(here, "user.plait.token").decode())
stop, answers, wrong = forks.Event(), forks.Value("i"), forks.Value("i")
(reader := forks.Process(target=read)).start()
errors = []
for number in range(COMMITS):
    script = f"begin; insert into t values({number}, zeroblob(500)); update total set n = n + 1; commit"
    try:
        execute(here / "db", script)
    except sqlite3.Error as error:
        errors.append(error)
    time.sleep(0.05)
stop.set()
reader.join()

(copy := TMP / "copy").write_bytes(at(after=os.getxattr(there, "user.plait.token").decode()).get("db"))
try:
    state = (
        execute(copy, "", "pragma integrity_check")[0][0][:60],
        execute(copy, "", "select count(*) from t")[0][0],
    )
except sqlite3.Error as error:
    state = error
check("the database", state == ("ok", COMMITS) and not errors, f"{state}, after the errors {errors[:3]}")
is_right = reader.exitcode == 0 and answers.value > 0 and not wrong.value
check("the reader", is_right, f"{wrong.value} wrong of {answers.value} answers, exit code {reader.exitcode}")
verdict("a sound database with each row, and only committed states")
