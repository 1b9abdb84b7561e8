"""What one mount shows of another's writes, also under faults."""

import contextlib
import errno
import glob
import itertools
import os
import signal
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import PATIENCE, Cluster, eventually, noise, take
from mounts import mounted, opened


def check_marker_follows_data(writer, reader, rounds, midway=lambda: None):
    """Rewrites two open files and then a marker, while the reader polls all three through its caches."""

    def write():
        with (
            opened(writer / "d/count") as count,
            opened(writer / "d/log") as log,
            opened(writer / "marker") as marker,
        ):
            for number in range(1, rounds + 1):
                os.pwrite(count, b"%08d" % number, 0)
                os.write(log, b"x")
                (writer / f"d/{number}").touch()
                os.pwrite(marker, b"%08d" % number, 0)
                if number == rounds // 2:
                    midway()

    (writer / "d").mkdir()
    for name in ("d/count", "d/log", "marker"):
        (writer / name).touch()
    eventually((reader / "marker").exists)
    with ThreadPoolExecutor(1) as pool, opened(reader / "d/count", os.O_RDONLY) as count:
        writing, seen = pool.submit(write), 0
        while seen < rounds:
            assert not (writing.done() and writing.exception())
            (reader / f"d/{seen + 1}").exists()
            before, seen = seen, int((reader / "marker").read_bytes() or 0)
            assert seen >= before
            assert int(os.pread(count, 8, 0) or 0) >= seen
            assert (reader / "d/log").stat().st_size >= seen
            assert seen == before or (reader / f"d/{before + 1}").exists()
            assert len(os.listdir(reader / "d")) >= 2 + seen
        writing.result()


@pytest.mark.parametrize("site", ["arden", "corvel"])
def test_a_marker_never_shows_before_data_in_files_that_are_still_open(mount, site):
    check_marker_follows_data(mount(), mount(site), rounds=500)


def test_tail_follows_an_open_file_from_another_site(mount, brisk):
    here, there = mount(), mount("corvel")
    with opened(here / "log") as log:
        eventually((there / "log").exists)
        follow = brisk.follow("log", timeout=PATIENCE)
        with subprocess.Popen(
            ["tail", "-n+1", "-s0.05", "-f", there / "log"], stdout=subprocess.PIPE
        ) as tail:
            try:
                for line in (b"line %d\n" % number for number in range(5)):
                    os.write(log, line)
                    assert tail.stdout.readline() == line == take(follow, len(line))
            finally:
                tail.kill()


def test_a_growing_file_shows_only_its_bytes(mount):
    here, there, data = mount(), mount(), noise(6 << 20)

    def write():
        with opened(here / "f") as file:
            for start in range(0, len(data), 5001):
                os.write(file, data[start : start + 5001])
                os.fsync(file)

    with ThreadPoolExecutor(1) as pool:
        writing, done = pool.submit(write), 0
        eventually((there / "f").exists)
        with opened(there / "f", os.O_RDONLY) as file:
            while done < len(data):
                assert not (writing.done() and writing.exception())
                size, chunk = os.fstat(file).st_size, os.read(file, len(data))
                assert chunk == data[done : done + len(chunk)]
                done += len(chunk)
                assert done >= size


def test_appends_from_two_sites_are_all_kept_whole(mount):
    tops = [mount(), mount("brisk")]
    lines = [[b"%d %d %s\n" % (who, n, b"x" * (n * 97 % 9000)) for n in range(200)] for who in range(4)]

    def append(who):
        with opened(tops[who % 2] / "log", os.O_WRONLY | os.O_CREAT | os.O_APPEND) as log:
            for line in lines[who]:
                os.write(log, line)

    with ThreadPoolExecutor(4) as pool:
        list(pool.map(append, range(4)))
    for top in tops:
        eventually(lambda: (top / "log").stat().st_size == sum(map(len, itertools.chain(*lines))))  # noqa: B023
    assert (log := (tops[0] / "log").read_bytes()) == (tops[1] / "log").read_bytes()
    for who, own in enumerate(lines):
        assert [line for line in log.splitlines(True) if line.startswith(b"%d " % who)] == own


@pytest.mark.parametrize("size", [100, 3 << 20])
def test_an_open_file_keeps_its_bytes_when_another_mount_replaces_it(
    cluster, container, mount, tmp_path, size
):
    here, old = mount(), noise(size)
    (here / "f").write_bytes(old)
    with mounted(cluster, "arden", container, tmp_path, code=1) as there:
        eventually(lambda: (there / "f").exists() and (there / "f").stat().st_size == size)
        file = os.open(there / "f", os.O_RDWR)
        (here / "new").write_text("new")
        (here / "new").rename(here / "f")
        eventually(lambda: (there / "f").read_bytes() == b"new")
        assert os.read(file, size) == old
        for call, *args in ((os.write, b"would vanish"), (os.close,)):
            with pytest.raises(OSError) as raised:
                call(file, *args)
            assert raised.value.errno == errno.ESTALE


def test_a_file_that_is_replaced_again_and_again_is_always_whole(mount):
    here, there, stop = mount(), mount(), threading.Event()

    def replace():
        for number in range(1, 100):
            (here / "new").write_bytes(bytes([number]) * (1000 + number * 5000))
            (here / "new").rename(here / "f")
        stop.set()

    def read():
        last = 0
        while not stop.is_set():
            data = (there / "f").read_bytes()
            assert data[0] >= last and data == data[:1] * (1000 + (last := data[0]) * 5000)

    (here / "f").write_bytes(bytes(1000))
    eventually(lambda: (there / "f").exists() and (there / "f").stat().st_size)
    with ThreadPoolExecutor(2) as pool:
        readers = [pool.submit(read) for _ in range(2)]
        try:
            replace()
        finally:
            stop.set()
        for reader in readers:
            reader.result()


def test_a_remembered_directory_can_vanish_or_become_something_else(mount, arden):
    arden.put_many([("gone/f", b""), ("link/f", b"old"), ("target/f", b"new")])
    here, there = (mount("arden", "--after", arden.token()) for _ in range(2))
    assert (there / "gone").is_dir() and (there / "link/f").read_text() == "old"
    subprocess.run("rm -r gone link && ln -s target link && touch done", shell=True, cwd=here, check=True)
    eventually((there / "done").exists)
    assert not (there / "gone").exists()
    assert (there / "link/f").read_text() == "new"


def test_mounts_outlive_each_node_of_their_site(new_cluster, tmp_path):
    cluster = new_cluster("--sites", "arden")
    with (
        mounted(cluster, "arden", "c", tmp_path / "a") as here,
        mounted(cluster, "arden", "c", tmp_path / "b") as there,
    ):
        for node in cluster.nodes():
            (here / node).mkdir()
            check_marker_follows_data(here / node, there / node, 200, lambda: cluster.kill(node))  # noqa: B023
            cluster.dev("start", node)


def test_close_works_in_a_partition_and_a_flush_fails(new_cluster, tmp_path):
    cluster = new_cluster("--sites", "arden,brisk", "--rtt", "0")
    cluster.dev("partition", "arden")
    write = ["c", tmp_path, "--", "sh", "-c", 'echo data > "$0/f"', tmp_path]
    cluster.run("arden", "run", *write)
    assert (
        b"flush failed" in cluster.run("arden", "run", "--flush", "--timeout", "10", *write, code=125).stderr
    )
    assert cluster.run("arden", "cat", "c/f").stdout == b"data\n"


def test_a_dead_site_blocks_no_kill_and_loses_no_write(new_cluster, tmp_path):
    cluster = new_cluster("--sites", "arden")
    with mounted(cluster, "arden", "c", tmp_path, "--timeout", "1h") as top:
        script = """if True:
            import os, sys
            file = os.open("f", os.O_WRONLY | os.O_CREAT)
            print(flush=True)
            sys.stdin.read()
            os.write(file, b"queued\\n")
            print(flush=True)
            os.fsync(file)"""
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
        with subprocess.Popen([sys.executable, "-I", "-c", script], cwd=top, **pipes) as job:
            job.stdout.readline()
            cluster.kill(*cluster.nodes())
            job.stdin.close()
            job.stdout.readline()
            with pytest.raises(subprocess.TimeoutExpired):
                job.wait(2)
            job.kill()
            assert job.wait(PATIENCE) == -signal.SIGKILL
        cluster.dev("up", "--sites", "arden")
    assert cluster.run("arden", "cat", "c/f").stdout == b"queued\n"


def test_fsync_and_the_mount_fail_if_the_site_never_acknowledges(new_cluster, tmp_path):
    cluster = new_cluster("--sites", "arden")
    with mounted(cluster, "arden", "c", tmp_path, "--timeout", "5", code=1) as top:
        file = os.open(top / "f", os.O_WRONLY | os.O_CREAT)
        cluster.kill(*cluster.nodes())
        os.write(file, b"data")
        for call in (os.fsync, os.close):
            with pytest.raises(OSError) as raised:
                call(file)
            assert raised.value.errno == errno.EIO


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can make a small disk")
def test_a_full_site_fails_the_writer_and_the_mount_and_leaves_no_hole(tmp_path):
    block = noise(1 << 20)
    with contextlib.ExitStack() as stack:
        (disk := tmp_path / "disk").mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=600m", "small", disk], check=True)
        stack.callback(subprocess.run, ["umount", "--lazy", disk])
        stack.callback((cluster := Cluster(disk / "cluster", "--sites", "arden")).down)
        with mounted(cluster, "arden", "c", tmp_path / "mount", code=1) as top:
            file = os.open(top / "f", os.O_WRONLY | os.O_CREAT)
            with pytest.raises(OSError) as by_write:
                for _ in range(600):
                    os.write(file, block)
            with pytest.raises(OSError) as by_close:
                os.close(file)
            assert by_write.value.errno == by_close.value.errno == errno.ENOSPC
            with opened(top / "f", os.O_RDONLY) as kept:
                assert all(block.startswith(part) for part in iter(lambda: os.read(kept, len(block)), b""))
            (top / "f").unlink()


FAKETIME = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")


@pytest.mark.skipif(not FAKETIME, reason="it needs libfaketime")
def test_an_open_file_is_told_from_a_replacement_of_the_same_time(new_cluster, tmp_path, monkeypatch):
    with monkeypatch.context() as environment:
        environment.setenv("LD_PRELOAD", FAKETIME[0])
        environment.setenv("FAKETIME", "+1h")
        environment.setenv("FAKETIME_DONT_FAKE_MONOTONIC", "1")
        cluster = new_cluster("--sites=arden")
    cluster.run("arden", "put", "-", "c/ahead")
    cluster.dev("down")
    cluster.dev("up")
    # Time now only counts, so sessions that open together stamp their first writes alike.
    with mounted(cluster, "arden", "c", tmp_path / "mount") as top:
        for name in map(str, range(12)):
            first, second = cluster.connect("arden", "c"), cluster.connect("arden", "c")
            first.put(name, b"aaaa")
            eventually((top / name).exists)
            with opened(top / name, os.O_RDONLY) as file:
                assert os.read(file, 2) == b"aa"
                second.put(name, b"bbbbbbbb")
                second.publish()
                winner = cluster.run("arden", "cat", f"c/{name}").stdout
                eventually(lambda path=top / name, winner=winner: path.read_bytes() == winner)
                assert os.read(file, 99) == b"aa"


SETTERS = {
    "mode": (os.chmod, lambda path: path.stat().st_mode & 0o777, (0o600, 0o640, 0o660)),
    "mtime": (lambda it, time: os.utime(it, (time, time)), lambda path: path.stat().st_mtime, (1, 2, 3)),
    "xattr": (
        lambda it, value: os.setxattr(it, "user.key", value),
        lambda path: os.getxattr(path, "user.key"),
        (b"a", b"b", b"c"),
    ),
}


@pytest.mark.parametrize("kind", SETTERS)
def test_the_last_change_of_attributes_wins_though_a_mount_has_the_file_open(mount, kind):
    (one, other), (set_to, value_of, values) = (mount(), mount()), SETTERS[kind]
    with opened(one / "f") as file:
        for value in values * 10:
            set_to(file, values[0])
            assert value_of(other / "f") == values[0]
            set_to(other / "f", value)
            assert value_of(one / "f") == value
            set_to(other / "f", values[1])


@pytest.mark.parametrize("before", [b"put ", None], ids=["put", "delete"])
def test_a_change_goes_to_the_file_that_was_just_published(mount, arden, before):
    (file := mount() / "f").touch()
    for mode in [0o600, 0o640] * 15:
        arden.wait_for(os.getxattr(file.parent, "user.plait.token").decode())
        file.stat()
        arden.put("f", before) if before else arden.delete("f")
        arden.publish()
        with file.open("ab") as log:
            log.write(b"line")
        assert file.read_bytes() == (before or b"") + b"line"
        arden.wait_for(os.getxattr(file.parent, "user.plait.token").decode())
        arden.put("f", b"")
        arden.publish()
        file.chmod(mode)
        assert (file.read_bytes(), file.stat().st_mode & 0o777) == (b"", mode)
