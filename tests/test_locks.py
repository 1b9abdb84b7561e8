"""Locks and exclusive creation across the mounts of a site."""

import contextlib
import ctypes
import errno
import fcntl
import mmap
import os
import signal
import sqlite3
import struct
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import fsspec
import pytest
from harness import PATIENCE, eventually, run
from mounts import mounted, opened

FLOCK = struct.Struct("hhqqi4x")


@pytest.fixture
def pair(mount):
    """Two mounts at one site, which both show the empty file `lock`."""
    one, two = mount(), mount()
    (one / "lock").touch()
    eventually((two / "lock").exists)
    return one, two


def takes(file, how):
    try:
        fcntl.flock(file, how | fcntl.LOCK_NB)
    except BlockingIOError:
        return False
    return True


def set_range(file, kind, start, length):
    """The locks belong to the open file, so that one process can be several owners."""
    try:
        fcntl.fcntl(file, fcntl.F_OFD_SETLK, FLOCK.pack(kind, os.SEEK_SET, start, length, 0))
    except BlockingIOError:
        return False
    return True


def in_the_way(file, kind, start, length):
    answer = fcntl.fcntl(file, fcntl.F_OFD_GETLK, FLOCK.pack(kind, os.SEEK_SET, start, length, 0))
    kind, _, start, length, _ = FLOCK.unpack(answer)
    return None if kind == fcntl.F_UNLCK else (kind, start, length)


def python(script, *args, **options):
    return subprocess.Popen([sys.executable, "-c", script, *args], **options)


@contextlib.contextmanager
def mount_process(cluster, folder):
    """A mount that the test may stop or kill."""
    folder.mkdir()
    with cluster.spawn("arden", "mount", "test", folder, stderr=None) as process:
        try:
            eventually(lambda: os.path.ismount(folder), "the mount")
            yield process
        finally:
            process.kill()
            subprocess.run(["fusermount3", "-quz", folder])


@pytest.mark.parametrize("other", [0, 1], ids=["one mount", "two mounts"])
def test_flock_is_shared_or_exclusive_and_ends_with_the_file(pair, other):
    with opened(pair[other] / "lock") as theirs:
        with opened(pair[0] / "lock") as ours:
            assert takes(ours, fcntl.LOCK_SH) and takes(theirs, fcntl.LOCK_SH)
            assert not takes(theirs, fcntl.LOCK_EX)
            assert takes(ours, fcntl.LOCK_EX) and not takes(theirs, fcntl.LOCK_SH)
            assert set_range(theirs, fcntl.F_WRLCK, 0, 0), "the two kinds do not conflict"
            assert takes(ours, fcntl.LOCK_SH) and takes(theirs, fcntl.LOCK_SH)
        fcntl.flock(theirs, fcntl.LOCK_EX)


@pytest.mark.parametrize("other", [0, 1], ids=["one mount", "two mounts"])
def test_ranges_conflict_only_where_they_overlap(pair, other):
    with opened(pair[0] / "lock") as ours, opened(pair[other] / "lock") as theirs:
        assert set_range(ours, fcntl.F_WRLCK, 10, 30) and set_range(theirs, fcntl.F_WRLCK, 40, 0)
        assert in_the_way(theirs, fcntl.F_RDLCK, 0, 11) == (fcntl.F_WRLCK, 10, 30)
        assert in_the_way(theirs, fcntl.F_WRLCK, 0, 10) is None
        assert set_range(ours, fcntl.F_RDLCK, 10, 10) and set_range(ours, fcntl.F_UNLCK, 20, 10)
        assert set_range(theirs, fcntl.F_RDLCK, 10, 10) and set_range(theirs, fcntl.F_WRLCK, 20, 10)
        assert not set_range(theirs, fcntl.F_WRLCK, 19, 1) and not set_range(theirs, fcntl.F_RDLCK, 30, 1)
        assert in_the_way(ours, fcntl.F_RDLCK, 1 << 40, 1) == (fcntl.F_WRLCK, 40, 0)


@pytest.mark.parametrize("change", ["rename", "rename above", "link"])
def test_a_lock_follows_its_file_to_a_new_name_and_ends_there_too(pair, change):
    one, two = pair
    (one / "dir").mkdir()
    with opened(one / "dir/old") as ours:
        assert takes(ours, fcntl.LOCK_EX) and set_range(ours, fcntl.F_WRLCK, 10, 20)
        old, new, name = (
            ("dir", "moved", "moved/old") if change == "rename above" else ("dir/old", "new", "new")
        )
        (os.link if change == "link" else os.rename)(one / old, one / new)
        with opened(two / name, os.O_RDWR) as theirs:
            assert not takes(theirs, fcntl.LOCK_SH) and not set_range(theirs, fcntl.F_RDLCK, 15, 1)
            assert set_range(ours, fcntl.F_UNLCK, 10, 10) and set_range(ours, fcntl.F_WRLCK, 50, 1)
            assert set_range(theirs, fcntl.F_WRLCK, 0, 20)
            assert not any(set_range(theirs, fcntl.F_RDLCK, first, 1) for first in (20, 50))
            assert not set_range(ours, fcntl.F_RDLCK, 0, 1)
            os.write(ours, b"still mine")
            os.fsync(ours)
            fcntl.flock(ours, fcntl.LOCK_UN)
            assert takes(theirs, fcntl.LOCK_EX)


@pytest.mark.parametrize("mover", ["mount", "mount, above", "mount, by a link", "session", "session, twice"])
def test_a_lock_follows_a_rename_in_another_mount(pair, cluster, container, mover):
    one, two = pair
    (one / "dir").mkdir()
    (one / "dir/old").touch()
    with opened(one / "dir/old") as ours, cluster.connect("arden", container) as session:
        assert takes(ours, fcntl.LOCK_EX) and set_range(ours, fcntl.F_WRLCK, 10, 20)
        name = "moved/old" if mover == "mount, above" else "new"
        if mover == "mount, above":
            (two / "dir").rename(two / "moved")
        elif mover == "mount, by a link":
            os.link(two / "dir/old", two / name)
            (two / "dir/old").unlink()
        elif mover == "mount":
            (two / "dir/old").rename(two / name)
        else:
            eventually(lambda: session.exists("dir/old"))
            session.rename("dir/old", "between" if mover.endswith("twice") else name)
            if mover.endswith("twice"):
                session.rename("between", name)
            session.copy(name, "copy")
            assert session.stat(name).meta == {}
            eventually((two / "copy").exists)
            with opened(two / "copy") as copy:
                assert takes(copy, fcntl.LOCK_EX)
        for root in pair:
            eventually((root / name).exists)
            with opened(root / name, os.O_RDWR) as rival:
                assert not takes(rival, fcntl.LOCK_SH) and not set_range(rival, fcntl.F_RDLCK, 15, 1)
                assert in_the_way(rival, fcntl.F_RDLCK, 0, 0) == (fcntl.F_WRLCK, 10, 20)
                assert set_range(rival, fcntl.F_WRLCK, 0, 10)
                assert set_range(rival, fcntl.F_UNLCK, 0, 10)
        fcntl.flock(ours, fcntl.LOCK_UN)
        with opened(two / name, os.O_RDWR) as rival:
            assert takes(rival, fcntl.LOCK_EX)


@pytest.mark.parametrize("is_late", [False, True])
def test_a_delete_fails_only_the_writes_to_a_lock_file_that_follow_it(cluster, container, tmp_path, is_late):
    session = cluster.connect("arden", container)
    with session, mounted(cluster, "arden", container, tmp_path / "mount", code=int(is_late)) as root:
        ours = os.open(root / "pid", os.O_RDWR | os.O_CREAT, 0o600)
        assert takes(ours, fcntl.LOCK_EX)
        os.write(ours, b"1234")
        fcntl.flock(ours, fcntl.LOCK_UN)
        eventually(lambda: session.exists("pid") and session.get("pid") == b"1234")
        session.delete("pid")
        eventually(lambda: not (root / "pid").exists())
        if is_late:
            with pytest.raises(OSError, match="Stale"):
                os.write(ours, b"5")
        with pytest.raises(OSError, match="Stale") if is_late else contextlib.nullcontext():
            os.close(ours)


def test_a_lock_follows_a_file_that_two_mounts_made_side_by_side(mount):
    roots, together = [mount(), mount()], threading.Barrier(2, timeout=PATIENCE)

    def make(number, side):
        together.wait()
        return os.open(roots[side] / f"old{number}", os.O_RDWR | os.O_CREAT, 0o644)

    def move_and_try(number, side):
        (roots[side] / f"old{number}").rename(roots[side] / f"new{number}")
        with opened(roots[1] / f"new{number}", os.O_RDWR) as rival:
            return takes(rival, fcntl.LOCK_EX)

    with ThreadPoolExecutor(2) as pool, contextlib.ExitStack() as stack:
        for number in range(20):
            ours, theirs = pool.map(make, [number] * 2, [0, 1])
            stack.callback(os.close, ours)
            assert takes(ours, fcntl.LOCK_EX)
            os.close(theirs)
            assert number < 10 or not move_and_try(number, 0)
        # The holder's mount has by then heard who began each file.
        time.sleep(3)
        assert not any(move_and_try(number, 1) for number in range(10))


def test_the_later_creators_lock_follows_another_mounts_rename_at_once(mount):
    roots, together = [mount(), mount()], threading.Barrier(2, timeout=PATIENCE)

    def make(number, side):
        together.wait()
        file = os.open(roots[side] / f"old{number}", os.O_RDWR | os.O_CREAT, 0o644)
        assert side or takes(file, fcntl.LOCK_EX)
        os.fsync(file)
        return file

    with ThreadPoolExecutor(2) as pool:
        for number in range(40):
            ours, theirs = pool.map(make, [number] * 2, [0, 1])
            os.close(theirs)
            (roots[1] / f"old{number}").rename(roots[1] / f"new{number}")
            with opened(roots[1] / f"new{number}", os.O_RDWR) as rival:
                is_taken = takes(rival, fcntl.LOCK_EX)
            os.close(ours)
            assert not is_taken


def test_new_locked_files_stay_writable_while_their_directory_is_renamed(mount):
    root = mount()
    (root / "0").mkdir()
    with contextlib.ExitStack() as stack:
        files = []
        for step in range(100):
            files.append(stack.enter_context(opened(root / f"{step}/{step}")))
            assert takes(files[-1], fcntl.LOCK_EX)
            (root / str(step)).rename(root / str(step + 1))
        for file in files:
            os.write(file, b"x")


def test_files_that_were_written_under_one_name_have_a_lock_each(pair):
    with contextlib.ExitStack() as stack:
        for number in range(20):
            (pair[0] / "tmp").write_text("x")
            (pair[0] / "tmp").rename(pair[0] / str(number))
            assert takes(stack.enter_context(opened(pair[number % 2] / str(number))), fcntl.LOCK_EX)
        for number in range(20):
            (pair[1] / str(number)).rename(pair[1] / f"{number}.old")
            for root in pair:
                with opened(root / f"{number}.old", os.O_RDWR) as rival:
                    assert not takes(rival, fcntl.LOCK_SH)


@pytest.mark.parametrize("change", ["rename", "link"])
def test_a_locked_file_leaves_its_earlier_name_to_the_next(pair, change):
    one, two = pair
    with opened(one / "log") as ours:
        assert takes(ours, fcntl.LOCK_EX)
        getattr(os, change)(one / "log", one / "log.1")
        (one / "log").unlink(missing_ok=True)
        with opened(two / "log") as successor, opened(two / "log.1") as rival:
            assert takes(successor, fcntl.LOCK_EX) and not takes(rival, fcntl.LOCK_EX)


def test_renames_of_a_directory_use_up_no_locks(pair):
    (pair[0] / "0").mkdir()
    with contextlib.ExitStack() as stack:
        for number in range(300):
            assert takes(stack.enter_context(opened(pair[0] / f"0/{number}")), fcntl.LOCK_EX)
        for step in range(30):
            (pair[0] / str(step)).rename(pair[0] / str(step + 1))
        with opened(pair[1] / "30/299") as rival:
            assert not takes(rival, fcntl.LOCK_SH)


def test_a_locked_file_replaces_one_that_another_mount_has_locked(pair):
    with opened(pair[0] / "new") as ours, opened(pair[1] / "lock") as theirs:
        assert takes(ours, fcntl.LOCK_EX) and takes(theirs, fcntl.LOCK_SH)
        (pair[0] / "new").rename(pair[0] / "lock")
        os.write(ours, b"still mine")
        os.fsync(ours)
        fcntl.flock(theirs, fcntl.LOCK_UN)
        with opened(pair[1] / "lock") as rival:
            assert not takes(rival, fcntl.LOCK_SH)


def test_a_close_that_is_not_the_last_keeps_the_lock_and_no_rival_waiting(pair):
    with opened(pair[0] / "lock") as ours, opened(pair[1] / "lock") as theirs, ThreadPoolExecutor() as pool:
        assert takes(ours, fcntl.LOCK_EX)
        os.close(os.dup(ours))
        attempt, closes = pool.submit(takes, theirs, fcntl.LOCK_EX), 0
        while not attempt.done():
            os.close(os.dup(ours))
            closes += 1
        assert not attempt.result() and closes < 2000
        os.close(os.dup(ours))
        assert not takes(theirs, fcntl.LOCK_EX)


def test_a_signal_ends_the_wait_for_a_lock_and_leaves_none(pair):
    script = """
import fcntl, signal, sys
signal.signal(signal.SIGALRM, lambda *_: sys.exit(7))
file = open(sys.argv[1], "r+")
signal.alarm(1)
fcntl.lockf(file, fcntl.LOCK_EX)
"""
    with opened(pair[0] / "lock") as ours:
        assert set_range(ours, fcntl.F_WRLCK, 0, 0)
        assert [python(script, root / "lock").wait(PATIENCE) for root in pair] == [7, 7]
        assert set_range(ours, fcntl.F_UNLCK, 0, 0) and set_range(ours, fcntl.F_WRLCK, 0, 0)


COUNTER = """
import fcntl, os, sys
root, lock, rounds = sys.argv[1], getattr(fcntl, sys.argv[2]), int(sys.argv[3])
with open(f"{root}/lock", "r+") as file:
    for _ in range(rounds):
        lock(file, fcntl.LOCK_EX)
        counter = os.open(f"{root}/counter", os.O_RDWR | os.O_CREAT)
        os.pwrite(counter, b"%8d" % (int(os.read(counter, 8) or 0) + 1), 0)
        lock(file, fcntl.LOCK_UN)
        os.close(counter)
"""


def count_of(root):
    with opened(root / "lock") as file:
        fcntl.flock(file, fcntl.LOCK_SH)
        fcntl.lockf(file, fcntl.LOCK_SH)
        return int((root / "counter").read_text()) if (root / "counter").exists() else 0


@pytest.mark.parametrize("call", ["flock", "lockf"])
def test_each_holder_sees_what_the_last_wrote_to_any_file(pair, call):
    workers = [python(COUNTER, root, call, "40") for root in pair * 2]
    assert [worker.wait(PATIENCE) for worker in workers] == [0] * 4
    assert count_of(pair[0]) == 160


def test_a_lock_brings_mappings_up_to_date(pair):
    with opened(pair[0] / "lock") as ours, opened(pair[1] / "lock") as theirs:
        fcntl.flock(ours, fcntl.LOCK_EX)
        os.write(ours, b"\0")
        fcntl.flock(ours, fcntl.LOCK_UN)
        fcntl.flock(theirs, fcntl.LOCK_SH)
        fcntl.flock(theirs, fcntl.LOCK_UN)
        with mmap.mmap(ours, 1) as one, mmap.mmap(theirs, 1) as two:
            for turn, (file, mapping) in enumerate([(ours, one), (theirs, two)] * 10):
                fcntl.flock(file, fcntl.LOCK_EX)
                assert mapping[0] == turn
                mapping[0] += 1
                fcntl.flock(file, fcntl.LOCK_UN)


def test_sqlite_from_two_mounts_loses_no_transaction(pair):
    script = """
import sqlite3, sys
db = sqlite3.connect(sys.argv[1], timeout=90, isolation_level=None)
for _ in range(25):
    db.execute("begin immediate")
    db.execute("create table if not exists rows (number integer primary key, filler blob)")
    (count,) = db.execute("select count(*) from rows").fetchone()
    db.execute("insert into rows values (?, randomblob(3000))", [count])
    db.execute("commit")
"""
    workers = [python(script, root / "lock") for root in pair * 2]
    assert [worker.wait(PATIENCE) for worker in workers] == [0] * 4
    for root in pair:
        with contextlib.closing(sqlite3.connect(root / "lock")) as db:
            assert db.execute("pragma integrity_check").fetchall() == [("ok",)]
            assert db.execute("select count(*), max(number) from rows").fetchall() == [(100, 99)]


def rename_noreplace(source, target):
    at_cwd, noreplace = -100, 1
    if ctypes.CDLL(None, use_errno=True).renameat2(at_cwd, bytes(source), at_cwd, bytes(target), noreplace):
        raise OSError(ctypes.get_errno(), "renameat2")


def create(source, target):
    with open(target, "x") as file:
        file.write(source.name)


MAKERS = {
    "open": (create, lambda path: path.read_text()),
    "mkdir": (lambda source, target: target.mkdir(0o700 + int(source.name[-1])), None),
    "symlink": (lambda source, target: target.symlink_to(source.name), os.readlink),
    "link": (os.link, lambda path: path.read_text()),
    "rename": (rename_noreplace, lambda path: path.read_text()),
}


@pytest.mark.parametrize("maker", MAKERS)
def test_one_mount_wins_each_new_name_and_the_other_sees_it(pair, maker):
    (make, read), together = MAKERS[maker], threading.Barrier(2, timeout=PATIENCE)

    def wins(number, side):
        source, target = pair[side] / f"source{number}-{side}", pair[side] / f"target{number}"
        source.write_text(source.name)
        together.wait()
        try:
            make(source, target)
        except FileExistsError:
            if read:
                eventually(lambda: read(target) == f"source{number}-{1 - side}")
            else:
                assert target.stat().st_mode & 0o777 == 0o701 - side
            return False
        return True

    with ThreadPoolExecutor(2) as pool:
        assert [sum(pool.map(wins, [number] * 2, [0, 1])) for number in range(30)] == [1] * 30


def test_locks_hold_while_nodes_die_and_come_back_empty(new_cluster, tmp_path):
    cluster = new_cluster("--sites", "arden")
    with (
        mounted(cluster, "arden", "test", tmp_path / "one") as one,
        mounted(cluster, "arden", "test", tmp_path / "two") as two,
    ):
        (one / "lock").touch()
        eventually((two / "lock").exists)
        with opened(one / "held") as ours, opened(two / "held") as theirs:
            assert takes(ours, fcntl.LOCK_EX)
            for lap, node in enumerate(cluster.nodes(), 1):
                workers = [python(COUNTER, root, "flock", "30") for root in (one, two)]
                eventually(lambda lap=lap: count_of(one) > 60 * (lap - 1))
                cluster.destroy(node)
                assert [worker.wait(PATIENCE) for worker in workers] == [0, 0]
                assert count_of(two) == 60 * lap and not takes(theirs, fcntl.LOCK_EX)
                cluster.dev("start", node)
                eventually(lambda: cluster.run("arden", "health", "--strict", code=None).returncode == 0)
                assert not takes(theirs, fcntl.LOCK_EX)


def test_a_holder_that_is_paused_past_its_lease_can_write_no_more(new_cluster, tmp_path):
    cluster = new_cluster("--sites", "arden")
    with (
        mount_process(cluster, tmp_path / "one") as paused,
        mounted(cluster, "arden", "test", tmp_path / "two") as two,
    ):
        ours = os.open(tmp_path / "one/data", os.O_RDWR | os.O_CREAT)
        fcntl.flock(ours, fcntl.LOCK_EX)
        os.write(ours, b"first")
        os.fsync(ours)
        paused.send_signal(signal.SIGSTOP)
        with opened(two / "data") as theirs:
            fcntl.flock(theirs, fcntl.LOCK_EX)
            assert os.read(theirs, 100) == b"first"
            os.write(theirs, b", second")
        paused.send_signal(signal.SIGCONT)
        with pytest.raises(OSError) as failure:
            os.pwrite(ours, b"stale", 0)
            os.fsync(ours)
        assert failure.value.errno == errno.EIO
        with pytest.raises(OSError):
            (tmp_path / "one/marker").mkdir()
        with pytest.raises(OSError):
            os.close(ours)
        with opened(tmp_path / "one/data") as again:
            fcntl.flock(again, fcntl.LOCK_EX)
            assert os.read(again, 100) == b"first, second"
            os.write(again, b", third")


def test_without_a_majority_locks_and_exclusive_creates_fail(new_cluster, tmp_path):
    cluster = new_cluster("--sites", "arden")
    with mounted(cluster, "arden", "test", tmp_path / "one", "--timeout", "5") as root:
        (root / "lock").touch()
        with opened(root / "lock", os.O_RDONLY) as file:
            cluster.kill("arden-1", "arden-2")
            with pytest.raises(OSError) as failure:
                fcntl.flock(file, fcntl.LOCK_EX)
            assert failure.value.errno == errno.ENOLCK
            with pytest.raises(OSError) as failure:
                (root / "new").mkdir()
            assert failure.value.errno == errno.EIO
            cluster.dev("start", "arden-1")
            cluster.dev("start", "arden-2")
            eventually(lambda: cluster.run("arden", "health", code=None).returncode == 0)
            fcntl.flock(file, fcntl.LOCK_EX)
            (root / "new").mkdir()


def test_one_session_wins_each_name_that_it_opens_with_mode_x(cluster, container):
    config, together = cluster.config("arden"), threading.Barrier(3, timeout=PATIENCE)
    systems = [fsspec.filesystem("plait", config=config, skip_instance_cache=True) for _ in range(3)]

    def wins(number, side):
        together.wait()
        try:
            with systems[side].open(f"{container}/f{number}", "xb") as file:
                file.write(b"%d" % side)
        except FileExistsError:
            return False
        return True

    with ThreadPoolExecutor(3) as pool:
        for number in range(30):
            (winner,) = [side for side, won in enumerate(pool.map(wins, [number] * 3, range(3))) if won]
            assert systems[winner].cat(f"{container}/f{number}") == b"%d" % winner


def test_a_reader_may_take_only_shared_locks(cluster, container, pair, tmp_path):
    client = cluster.dir / f"arden.{container}.toml"
    run("credential", cluster.dir, "arden", container, "--output", client, "--read", container)
    with (
        mounted(cluster, client.stem, container, tmp_path / "reader") as root,
        opened(root / "lock", os.O_RDONLY) as reader,
        opened(pair[0] / "lock") as writer,
    ):
        with pytest.raises(PermissionError):
            fcntl.flock(reader, fcntl.LOCK_EX)
        assert takes(reader, fcntl.LOCK_SH) and not takes(writer, fcntl.LOCK_EX)
        fcntl.flock(reader, fcntl.LOCK_UN)
        assert takes(writer, fcntl.LOCK_EX)


def test_two_programs_of_a_mount_that_wait_for_each_other_are_told_so(pair):
    script = """
import errno, fcntl, sys
file, mine = open(sys.argv[1], "r+"), int(sys.argv[2])
fcntl.lockf(file, fcntl.LOCK_EX, 1, mine)
print(flush=True)
input()
try:
    fcntl.lockf(file, fcntl.LOCK_EX, 1, 1 - mine)
except OSError as error:
    sys.exit(error.errno)
"""
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "bufsize": 0}
    with (
        python(script, pair[0] / "lock", "0", **pipes) as one,
        python(script, pair[0] / "lock", "1", **pipes) as two,
    ):
        assert one.stdout.readline() and two.stdout.readline()
        one.stdin.write(b"\n")
        two.stdin.write(b"\n")
        assert sorted([one.wait(PATIENCE), two.wait(PATIENCE)]) == [0, errno.EDEADLK]
