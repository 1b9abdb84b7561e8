"""A database that keeps its state in shared memory works in one mount at a time, and a second is refused."""

import contextlib
import fcntl
import os
import struct
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import PATIENCE
from mounts import opened

LMDB = """
import lmdb, sys
database = lmdb.open(sys.argv[1], subdir={})
def add(key):
    with database.begin(write=True) as transaction:
        transaction.put(key.encode(), b"")
    return database.stat()["entries"]
"""
SQLITE = """
import sqlite3, sys
database = sqlite3.connect(sys.argv[1], isolation_level=None)
database.executescript("pragma journal_mode = wal; create table if not exists keys (key)")
def add(key):
    database.execute("insert into keys values (?)", [key])
    return database.execute("select count(*) from keys").fetchone()[0]
"""
SERVE = """
import signal
signal.alarm(120)  # A database that two mounts share can hang.
for line in sys.stdin:
    print(add(line), flush=True)
database.close()
"""


@contextlib.contextmanager
def user(program, top):
    """A function that adds a key, and gives the number of keys or the program's last words."""

    def add(key):
        with contextlib.suppress(BrokenPipeError):
            os.write(process.stdin.fileno(), f"{key}\n".encode())
        return int(line) if (line := process.stdout.readline()) else process.stderr.readlines()[-1]

    pipes = dict.fromkeys(["stdin", "stdout", "stderr"], subprocess.PIPE)
    with subprocess.Popen([sys.executable, "-c", program + SERVE, top / "db"], text=True, **pipes) as process:
        yield add
        process.communicate(timeout=PATIENCE)


@pytest.mark.parametrize(
    "program, error",
    [(LMDB.format(True), "busy"), (LMDB.format(False), "busy"), (SQLITE, "lock")],
    ids=["lmdb", "lmdb without a directory", "sqlite"],
)
def test_a_second_mount_is_refused_until_the_first_has_closed_the_database(mount, capfd, program, error):
    one, two = mount(), mount()
    with user(program, one) as first:
        assert first("a") == 1
        with user(program, one) as beside, user(program, two) as elsewhere:
            assert beside("b") == 2
            assert error in str(elsewhere("refused"))
        assert first("c") == 3
    with user(program, two) as later:
        assert later("d") == 4
    assert "another mount is using it" in capfd.readouterr().err


def test_a_mount_that_is_being_refused_keeps_no_program_of_the_first_out(mount):
    def lock(file, kind):
        fcntl.fcntl(file, fcntl.F_OFD_SETLK, struct.pack("hhqqi4x", kind, os.SEEK_SET, 128, 1, 0))

    def intrude():
        with opened(two / "db-shm") as file:
            for _ in range(100):
                with pytest.raises(OSError, match="busy"):
                    lock(file, fcntl.F_RDLCK)

    one, two = mount(), mount()
    with opened(one / "db-shm") as first, opened(one / "db-shm") as beside, ThreadPoolExecutor() as pool:
        os.fsync(first)
        lock(first, fcntl.F_RDLCK)
        intruding = pool.submit(intrude)
        while not intruding.done():
            lock(beside, fcntl.F_RDLCK)
            lock(beside, fcntl.F_UNLCK)
        intruding.result()
