"""An SQLite database has two accounts, whose sum is always 100. A reader has read one in a transaction when
its mount is paused for 13 s. A writer in another mount moves money meanwhile. The reader then reads the other
account, and commits. It must get a sum of 100, or an error. Control: the pause lasts 3 s."""

import os
import signal
import sqlite3
import sys
import threading
import time

from rig import TMP, check, leave, mount, spawn, up, verdict

threading.Timer(200, leave, (2, "expected the experiment to end; got a call that hangs")).start()
CONTROL = "control" in sys.argv

up(nodes=3)
(place := TMP / "reader").mkdir()
process = spawn(["plait", "mount", "c", place])
other = mount("c", TMP / "writer")
while not os.path.ismount(place):
    time.sleep(0.05)
writer = sqlite3.connect(other / "db", timeout=60, isolation_level=None, check_same_thread=False)
writer.executescript(
    "create table a(n); create table b(n); insert into a values(100); insert into b values(0);"
)
reader = sqlite3.connect(place / "db", isolation_level=None)
reader.execute("begin")
[(first,)] = reader.execute("select n from a").fetchall()
process.send_signal(signal.SIGSTOP)
transfer = threading.Thread(
    target=writer.executescript, args=("begin; update a set n = 0; update b set n = 100; commit;",)
)
transfer.start()
time.sleep(3 if CONTROL else 13)
process.send_signal(signal.SIGCONT)
time.sleep(3)
try:
    [(second,)] = reader.execute("select n from b").fetchall()
    reader.execute("commit")
    check("the sum in one transaction", first + second == 100, first + second)
except sqlite3.Error as error:
    check("the transaction", "malformed" not in str(error), error)
reader.close()
transfer.join()
verdict("100, or an error")
