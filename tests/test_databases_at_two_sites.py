"""One site writes a SQLite or LMDB database. The others are refused, or read a committed state."""

import contextlib
import fcntl
import os
import shutil
import sqlite3
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import lmdb
import pytest
from harness import PATIENCE
from known import KNOWN_ISSUE, PROMISE
from mounts import mounted, opened
from test_known_issues import catch_up, own_cluster, partitioned, token  # noqa: F401

# ruff: noqa: F811


def connect(path, timeout=PATIENCE):
    return contextlib.closing(sqlite3.connect(path, isolation_level=None, timeout=timeout))


def execute(path, *statements):
    with connect(path) as database:
        return [database.execute(it).fetchall() for it in statements][-1]


def rows(path):
    assert execute(path, "pragma integrity_check") == [("ok",)]
    return [it for (it,) in execute(path, "select n from t order by n")]


def meet(*tops):
    for one in tops:
        for other in tops:
            catch_up(one, token(other))


@contextlib.contextmanager
def two_mounts(cluster, container, tmp_path, codes=(0, 0)):
    with (
        mounted(cluster, "arden", container, tmp_path / "here", code=codes[0]) as here,
        mounted(cluster, "brisk", container, tmp_path / "there", code=codes[1]) as there,
    ):
        yield here, there


@pytest.fixture
def tops(cluster, container, tmp_path):
    with two_mounts(cluster, container, tmp_path) as both:
        yield both


@pytest.fixture
def own_tops(own_cluster, container, tmp_path):
    with two_mounts(own_cluster, container, tmp_path) as both:
        yield both


def test_sqlite_at_two_sites_keeps_every_row(own_cluster, own_tops):
    here, there = own_tops
    execute(here / "db", "create table t(n)")
    meet(here, there)
    with partitioned(own_cluster):
        execute(here / "db", "insert into t values(1)")
        with pytest.raises(sqlite3.OperationalError, match="permission denied"):
            execute(there / "db", "insert into t values(2)")
        assert rows(there / "db") == []
    meet(here, there)
    assert rows(here / "db") == rows(there / "db") == [1]


@pytest.mark.parametrize("name", ["renamed", "linked"])
def test_a_database_keeps_its_site_under_a_new_name_and_a_copy_gets_another(tops, name):
    here, there = tops
    execute(here / "db", "create table t(n)")
    meet(here, there)
    (os.rename if name == "renamed" else os.link)(there / "db", there / name)
    shutil.copy2(there / name, there / "copy")
    meet(here, there)
    for top, other, path in (here, there, name), (there, here, "copy"):
        execute(top / path, "insert into t values(1)")
        with pytest.raises(sqlite3.OperationalError, match="permission denied"):
            execute(other / path, "insert into t values(2)")
        assert rows(top / path) == [1]


def test_a_database_that_is_overwritten_belongs_to_its_writer(tops, tmp_path):
    here, there = tops
    for path in here / "db", tmp_path / "db":
        execute(path, "create table t(n)")
    meet(here, there)
    shutil.copyfile(tmp_path / "db", there / "db")
    execute(there / "db", "insert into t values(1)")
    meet(here, there)
    with pytest.raises(sqlite3.OperationalError, match="permission denied"):
        execute(here / "db", "insert into t values(2)")
    assert rows(here / "db") == [1]


@pytest.mark.parametrize("mode", ["delete", "persist", "memory"])
def test_a_reader_elsewhere_is_kept_out_of_a_commit_under_way(tops, mode):
    here, there = tops
    execute(here / "db", "create table t(n, pad)", "insert into t values(0, '')")
    with connect(here / "db") as writer:
        writer.executescript(
            f"pragma journal_mode = {mode}; pragma cache_size = 1; begin; update t set n = 1"
        )
        for number in range(2, 100):  # They do not fit the cache, and so go to the file.
            writer.execute("insert into t values(?, zeroblob(3000))", [number])
        meet(here, there)
        assert (there / "db").stat().st_size > 100_000
        with connect(there / "db", 0) as reader, pytest.raises(sqlite3.OperationalError, match="locked"):
            reader.execute("select n from t")
        meet(here, there)
        writer.execute("commit")
    meet(here, there)
    assert rows(here / "db") == rows(there / "db") == list(range(1, 100))


@pytest.mark.parametrize("mode", ["rw", "ro"])
def test_a_transaction_elsewhere_does_not_mix_two_states(tops, mode):
    here, there = tops
    execute(here / "db", "create table a as select 0 as n", "create table b as select 0 as n")
    meet(here, there)
    with contextlib.closing(sqlite3.connect(f"file:{there}/db?mode={mode}", uri=True)) as reader:
        reader.execute("begin")
        assert reader.execute("select n from a").fetchall() == [(0,)]
        execute(here / "db", "begin", "update a set n = 1", "update b set n = 1", "commit")
        meet(here, there)
        with pytest.raises(sqlite3.OperationalError, match="I/O error"):
            reader.execute("select n from b").fetchall()
        reader.rollback()
        assert reader.execute("select a.n, b.n from a, b").fetchall() == [(1, 1)]


def test_a_crashed_commit_is_rolled_back_only_at_its_own_site(tops):
    here, there = tops
    execute(here / "db", "create table t as select 0 as n, '' as pad")
    program = """if True:
        import os, sqlite3, sys
        database = sqlite3.connect(sys.argv[1])
        database.execute("pragma cache_size = 1")
        database.executemany("insert into t values(?, zeroblob(3000))", [[it] for it in range(1, 100)])
        os._exit(0)"""
    subprocess.run([sys.executable, "-c", program, here / "db"], check=True)
    meet(here, there)
    with connect(there / "db", 0) as reader, pytest.raises(sqlite3.OperationalError, match="locked"):
        reader.execute("select n from t")
    assert rows(here / "db") == [0]
    meet(here, there)
    assert rows(there / "db") == [0]


def test_wal_and_lmdb_are_refused_elsewhere(tops):
    here, there = tops
    execute(here / "db", "pragma journal_mode = wal", "create table t as select 1 as n")
    for name, subdir in ("folder", True), ("file", False):
        with lmdb.open(str(here / name), subdir=subdir) as database, database.begin(write=True) as writing:
            writing.put(b"key", b"value")
        meet(here, there)
        with pytest.raises(lmdb.Error, match="not permitted"):
            lmdb.open(str(there / name), subdir=subdir)
        with lmdb.open(str(there / name), subdir=subdir, readonly=True, lock=False) as database:
            assert database.begin().get(b"key") == b"value"
    with pytest.raises(sqlite3.OperationalError, match="permission denied"):
        rows(there / "db")
    assert rows(here / "db") == [1]


@pytest.mark.parametrize("kind", ["delete", "wal", "lmdb"])
def test_of_two_sites_that_create_a_database_one_keeps_it_and_the_other_is_kept(
    own_cluster, own_tops, container, tmp_path, kind
):
    def fill(path, numbers):
        if kind == "lmdb":
            with lmdb.open(str(path), subdir=False) as database, database.begin(write=True) as writing:
                for number in numbers:
                    writing.put(b"%03d" % number, bytes(500))
        else:
            inserts = [f"insert into t values({number}, zeroblob(500))" for number in numbers]
            start = f"pragma journal_mode = {kind}", "create table if not exists t(n, pad)", "begin"
            execute(path, *start, *inserts, "commit")

    def read(path):
        if kind != "lmdb":
            return rows(path)
        with lmdb.open(str(path), subdir=False) as database, database.begin() as reading:
            return [int(key) for key, _ in reading.cursor()]

    here, there = own_tops
    with partitioned(own_cluster):
        fill(here / "db", range(100))
        fill(there / "db", range(100, 110))
    meet(here, there)
    fill(there / "db", [110])
    assert read(there / "db") == list(range(100, 111))
    with pytest.raises((sqlite3.OperationalError, lmdb.Error), match="permi"):
        fill(here / "db", [0])
    with own_cluster.connect("arden", container, after=token(there)) as session:
        (lost,) = [it for it in session.lost() if it.path == "db"]
        session.download_lost(lost, tmp_path / "other")
    assert read(tmp_path / "other") == list(range(100))


def test_the_loser_of_two_creations_damages_nothing_by_writing_on(own_cluster, own_tops, container):
    here, there = own_tops
    with partitioned(own_cluster):
        for top in here, there:
            execute(top / "db", "create table t(n, pad)")
        for number in range(20):
            execute((here, there)[number % 2] / "db", f"insert into t values({number}, zeroblob(2000))")
    meet(here, there)
    assert rows(here / "db") == rows(there / "db") == list(range(1, 20, 2))
    with own_cluster.connect("arden", container, after=token(there)) as session:
        assert [it.path for it in session.lost()] == ["db", "db"]


@pytest.mark.parametrize("mode", ["delete", "wal"])
def test_the_winner_of_two_creations_stays_whole_though_both_have_it_open(
    own_cluster, container, tmp_path, mode
):
    with two_mounts(own_cluster, container, tmp_path, (1, 0)) as (here, there):
        with contextlib.ExitStack() as closing:
            with partitioned(own_cluster):
                loser, winner = both = [
                    closing.enter_context(connect(top / "db", 0)) for top in (here, there)
                ]
                for database in both:
                    database.executescript(f"pragma journal_mode = {mode}; create table t(n, pad)")
                for number in range(20):
                    both[1 - number % 2].execute("insert into t values(?, zeroblob(2000))", [number])
                loser.executescript("pragma cache_size = 1; begin; update t set pad = zeroblob(9000)")
            meet(here, there)
            if mode == "delete":  # The loser's journal shows, and must not be rolled back.
                with pytest.raises(sqlite3.OperationalError, match="locked"):
                    winner.execute("select n from t")
                (there / "db-journal").unlink()
            winner.execute("insert into t values(20, '')")
            with pytest.raises(sqlite3.Error):
                loser.executescript("commit; insert into t values(21, '')")
        with own_cluster.connect("arden", container) as session:
            catch_up(there, session.token())
        assert rows(there / "db") == list(range(0, 21, 2))


@KNOWN_ISSUE
def test_the_loser_of_two_creations_spares_the_winners_wal(own_cluster, container, tmp_path):
    start = "pragma journal_mode = wal", "create table t(n)"
    with two_mounts(own_cluster, container, tmp_path) as (here, there):
        with partitioned(own_cluster):
            execute(here / "db", *start)
            program = """if True:
                import os, sqlite3, sys
                (database := sqlite3.connect(sys.argv[1])).executescript(sys.argv[2])
                os._exit(0)"""
            script = ";".join([*start, "insert into t values(1)"])
            subprocess.run([sys.executable, "-c", program, there / "db", script], check=True)
            execute(here / "db", "insert into t values(2)")
        meet(here, there)
        assert execute(there / "db", "select name from sqlite_master") == [("t",)], PROMISE
        assert rows(there / "db") == [1]


def test_mounts_of_one_site_share_a_database_that_both_have_opened_empty(cluster, container, tmp_path):
    with (
        mounted(cluster, "arden", container, tmp_path / "one") as one,
        mounted(cluster, "arden", container, tmp_path / "two") as two,
    ):
        for name, order in ("a", 1), ("b", -1):
            with connect(one / name) as first, connect(two / name) as second:
                for number, database in enumerate([first, second][::order] * 2):
                    database.executescript(f"create table if not exists t(n); insert into t values({number})")
            assert rows(one / name) == rows(two / name) == [0, 1, 2, 3]
        with ThreadPoolExecutor(4) as pool:
            for name in map(str, range(5)):
                statements = "begin immediate", "create table if not exists t(n)", "insert into t values(0)"
                jobs = [pool.submit(execute, top / name, *statements, "commit") for top in [one, two] * 2]
                assert [job.result() for job in jobs] == [[]] * 4
                assert rows(one / name) == [0] * 4
    with cluster.connect("arden", container) as session:
        assert list(session.lost()) == []


def test_other_locks_pass_between_sites(tops):
    here, there = tops
    for name in "job.lock", "job-lock":
        for path in here / name, here / "job":
            path.write_bytes(bytes(100))
        meet(here, there)
        with opened(there / name) as file:
            for length in 1, 0:
                fcntl.lockf(file, fcntl.LOCK_EX | fcntl.LOCK_NB, length)
            os.write(file, b"brisk")
