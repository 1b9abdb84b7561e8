"""What programs do to files, through one mount."""

import errno
import fcntl
import mmap
import os
import random
import shutil
import socket
import sqlite3
import stat
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import eventually, noise, paths
from mounts import opened


def fails(code, call, *args):
    with pytest.raises(OSError) as raised:
        call(*args)
    assert raised.value.errno == code


def test_random_writes_truncations_and_reads_match_a_local_file(mount, arden, tmp_path):
    rng, top = random.Random(1), mount()
    with opened(top / "f") as ours, opened(tmp_path / "f") as local:
        for _ in range(300):
            offset, size = rng.randrange(3 << 20), rng.choice([1, 5000, 700_000])
            if (pick := rng.random()) < 0.4:
                data = rng.randbytes(size)
                assert os.pwrite(ours, data, offset) == os.pwrite(local, data, offset)
            elif pick < 0.5:
                os.ftruncate(ours, offset)
                os.ftruncate(local, offset)
            else:
                assert os.pread(ours, size, offset) == os.pread(local, size, offset)
            assert os.fstat(ours).st_size == os.fstat(local).st_size
    expected = (tmp_path / "f").read_bytes()
    eventually(lambda: arden.get_many(["f"]) == [expected])


def test_a_long_file_is_read_in_order_in_steps_of_any_size(mount, arden):
    arden.put("long", data := noise(40 << 20))
    arden.close()
    top = mount()
    for step in (4000, 1 << 17, 3 << 20):
        with opened(top / "long", os.O_RDONLY) as file:
            assert b"".join(iter(lambda: os.read(file, step), b"")) == data  # noqa: B023


def test_attributes_are_the_same_through_another_mount(mount):
    here = mount()
    (here / "empty").mkdir(0o700)
    (here / "f").write_text("data")
    (here / "f").chmod(0o751)
    os.utime(here / "f", ns=(0, 1_234_567_890_123_456_789))
    os.setxattr(here / "f", "user.binary", b"\xff\0")
    (here / "dangling").symlink_to("/no/such")
    os.utime(here / "dangling", ns=(0, 5), follow_symlinks=False)
    os.mkfifo(here / "fifo")
    (here / os.fsdecode(b"odd \xff\n")).write_text("stamped by the site")

    def describe(top):
        stats = {path.name: path.lstat() for path in top.iterdir()}
        return {name: (it.st_mode, it.st_size, it.st_mtime_ns, it.st_ctime_ns) for name, it in stats.items()}

    before = describe(here)
    token = os.getxattr(here, "user.plait.token").decode()
    beside, there = mount("arden", "--after", token), mount("brisk", "--after", token)
    assert describe(beside) == before == describe(here)
    # At another site, a ctime follows the change's arrival.
    elsewhere = describe(there)
    assert {name: it[:3] for name, it in elsewhere.items()} == {name: it[:3] for name, it in before.items()}
    assert all(elsewhere[name][3] >= it[3] for name, it in before.items())
    assert before["f"][:3] == (stat.S_IFREG | 0o751, 4, 1_234_567_890_123_456_789)
    assert (before["empty"][0], before["dangling"][2]) == (stat.S_IFDIR | 0o700, 5)
    assert os.readlink(there / "dangling") == "/no/such"
    assert os.getxattr(there / "f", "user.binary") == b"\xff\0"


def test_extended_attributes_are_the_metadata(mount, arden):
    arden.put("f", b"", meta={"sample": "NA12878"})
    file = mount("arden", "--after", arden.token()) / "f"
    assert os.getxattr(file, "user.sample") == b"NA12878"
    fails(errno.EEXIST, os.setxattr, file, "user.sample", b"", os.XATTR_CREATE)
    fails(errno.ENOSPC, os.setxattr, file, "user.long", b"x" * 65536)
    os.setxattr(file, "user.lane", b"7")
    os.removexattr(file, "user.sample")
    fails(errno.ENODATA, os.getxattr, file, "user.sample")
    assert os.listxattr(file) == ["user.lane"]
    eventually(lambda: arden.stat("f").meta == {"lane": "7"})


def test_open_files_follow_a_renamed_directory(mount, arden):
    top = mount()
    (top / "a/b").mkdir(parents=True)
    (top / "a.txt").write_text("stays")
    with opened(top / "a/b/f") as file:
        os.write(file, b"before ")
        (top / "a").rename(top / "z")
        os.write(file, b"after")
    assert (top / "z/b/f").read_text() == "before after"
    eventually(lambda: arden.get_many(["z/b/f"]) == [b"before after"])
    assert paths(arden.list(recursive=True)) == ["a.txt", "z", "z/b", "z/b/f"]


def test_bad_requests_get_the_usual_errors(mount):
    top = mount()
    (top / "full/inner").mkdir(parents=True)
    (top / "empty").mkdir()
    fails(errno.ENOTEMPTY, os.rmdir, top / "full")
    fails(errno.ENOTEMPTY, os.rename, top / "empty", top / "full")
    fails(errno.ENOENT, os.unlink, top / "missing")
    fails(errno.ENAMETOOLONG, os.mkdir, top / ("x" * 256))
    fails(errno.EPERM, os.mknod, top / "device", stat.S_IFCHR, os.makedev(1, 3))
    with opened(top / "f") as file:
        fails(errno.EFBIG, os.ftruncate, file, 1 << 61)
        fails(errno.EFBIG, os.pwrite, file, b"x", 1 << 61)
    fails(errno.EROFS, os.mkdir, mount("arden", "--read-only") / "new")


def test_an_implicit_directory_outlasts_its_last_file(mount, arden):
    arden.put("a/b/f", b"")
    top = mount("arden", "--after", arden.token())
    (top / "a/b/f").unlink()
    assert os.listdir(top / "a/b") == []
    shutil.rmtree(top / "a")
    assert os.listdir(top) == []


def test_a_long_directory_is_listed_whole(mount, arden):
    names = [f"{number:05}" for number in range(30_000)]
    arden.put_many((f"d/{name}", b"") for name in names)
    assert os.listdir(mount("arden", "--after", arden.token()) / "d") == names


@pytest.mark.parametrize("size", [100, 3 << 20])
@pytest.mark.parametrize("how", ["unlink", "replace"])
def test_a_file_without_a_name_can_be_read_and_written(mount, size, how):
    top, data = mount(), noise(size)
    with opened(top / "f") as file:
        os.write(file, data)
        (top / "new").write_text("new")
        (top / "f").unlink() if how == "unlink" else (top / "new").rename(top / "f")
        assert os.pread(file, size, 0) == data
        os.ftruncate(file, 50)
        os.pwrite(file, b"end", 60)
        assert os.pread(file, size, 0) == data[:50] + bytes(10) + b"end"
        assert os.fstat(file).st_nlink == 0
    assert [path.read_text() for path in top.iterdir()] == ["new"]


def test_a_hard_link_publishes_a_file_only_if_the_name_is_free(mount):
    top = mount()
    (top / "partial").write_text("chunk")
    os.link(top / "partial", top / "final")
    fails(errno.EEXIST, os.link, top / "partial", top / "final")
    (top / "partial").unlink()
    assert (top / "final").read_text() == "chunk"


def test_a_socket_works_within_its_mount_and_is_a_name_elsewhere(mount, arden, tmp_path, monkeypatch):
    one, other = mount(), mount()
    (one / "tmp").mkdir()
    # A socket's path has to be short.
    monkeypatch.chdir(one / "tmp")
    with socket.socket(socket.AF_UNIX) as server, socket.socket(socket.AF_UNIX) as client:
        server.bind("control")
        server.listen()
        monkeypatch.chdir(other / "tmp")
        with pytest.raises(ConnectionRefusedError):
            client.connect("control")
        monkeypatch.chdir(one / "tmp")
        client.connect("control")
    monkeypatch.chdir(tmp_path)
    arden.wait_for(os.getxattr(one, "user.plait.token").decode())
    assert arden.stat("tmp/control").kind == "socket"
    arden.download("tmp", tmp_path / "copy")
    assert (tmp_path / "copy/control").is_socket()
    (other / "tmp/control").unlink()
    assert os.listdir(one / "tmp") == []


def test_programs_mappings_and_fifos_work(mount):
    top = mount()
    shutil.copy("/bin/sh", top)
    script = "mkfifo pipe; echo through > pipe & cat pipe > out"
    subprocess.run([top / "sh", "-ec", script], cwd=top, check=True)
    with opened(top / "out") as file, mmap.mmap(file, 0, prot=mmap.PROT_READ) as mapping:
        assert mapping[:] == b"through\n"


def test_locks_and_exclusive_creation_hold_within_a_mount(mount):
    top = mount()

    def claim(_):
        try:
            (top / "lock").open("x").close()
        except FileExistsError:
            return False
        return True

    with ThreadPoolExecutor(16) as pool:
        assert sum(pool.map(claim, range(64))) == 1
    with opened(top / "lock") as first, opened(top / "lock") as second:
        fcntl.flock(first, fcntl.LOCK_EX)
        fails(errno.EAGAIN, fcntl.flock, second, fcntl.LOCK_EX | fcntl.LOCK_NB)


def test_sqlite_serves_several_connections(mount):
    path = mount() / "db"

    def insert(number):
        connection = sqlite3.connect(path, timeout=90, isolation_level=None)
        connection.execute("create table if not exists t (n)")
        connection.execute("insert into t values (?)", [number])
        rows = connection.execute("select n from t order by n").fetchall()
        connection.close()
        return rows

    with ThreadPoolExecutor(4) as pool:
        list(pool.map(insert, range(20)))
    assert insert(20) == [(number,) for number in range(21)]


def test_df_shows_the_sites_room_for_two_copies(mount, cluster):
    top = mount()

    def totals():
        space, nodes = os.statvfs(top), cluster.status("arden")["nodes"]
        assert space.f_bavail <= space.f_blocks
        return space.f_blocks * space.f_frsize, sum(node["total_bytes"] for node in nodes) / 2

    eventually(lambda: (both := totals())[0] > 0 and both[0] == pytest.approx(both[1], rel=0.01))
