"""An answer of the mount holds: after a signal, a refusal or a race."""

import contextlib
import os
import signal
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import PATIENCE, eventually
from mounts import mounted, opened


def test_a_signal_that_is_caught_ends_no_call(new_cluster, tmp_path):
    cluster = new_cluster("--sites", "arden")
    script = """if True:
        import os, signal, sys
        log = os.open("log", os.O_WRONLY | os.O_CREAT | os.O_APPEND | os.O_DSYNC)
        signal.signal(signal.SIGALRM, lambda *_: None)
        print(flush=True)
        sys.stdin.read()
        signal.setitimer(signal.ITIMER_REAL, 0.1, 0.1)
        os.write(log, b"once")
        signal.setitimer(signal.ITIMER_REAL, 0)"""
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with (
        mounted(cluster, "arden", "c", tmp_path, "--timeout", "1h") as top,
        subprocess.Popen([sys.executable, "-I", "-c", script], cwd=top, **pipes) as job,
    ):
        job.stdout.readline()
        with contextlib.ExitStack() as paused:
            for pid in map(cluster.pid, cluster.nodes()):
                os.kill(pid, signal.SIGSTOP)
                paused.callback(os.kill, pid, signal.SIGCONT)
            job.stdin.close()
            with contextlib.suppress(subprocess.TimeoutExpired):
                job.wait(3)
        assert job.wait(PATIENCE) == 0
        assert (top / "log").read_bytes() == b"once"


def test_stat_shows_no_size_or_name_that_the_site_then_refuses(cluster, container, arden, tmp_path):
    arden.put("log", b"x" * 1000)
    arden.publish()
    shown = set()
    limits = ["quota", container, "--bytes", "2000", "--files", "1"]
    eventually(lambda: b"all 9 nodes" in cluster.admin(*limits).stdout)
    # A mount that has lost a write queues no other, so each has its own.
    for _ in range(10):
        with (
            mounted(cluster, "arden", container, tmp_path, code=1) as top,
            pytest.raises(OSError, match="quota"),
            opened(top / "log", os.O_WRONLY | os.O_APPEND) as log,
        ):
            os.write(log, b"y" * 5000)
            shown.add(os.fstat(log).st_size)
    with mounted(cluster, "arden", container, tmp_path, code=1) as top:
        for _ in range(10):
            with (
                pytest.raises(OSError, match="quota"),
                opened(top / "new", os.O_WRONLY | os.O_CREAT | os.O_EXCL),
            ):
                shown.add((top / "new").exists())
    assert shown == {1000, False}


def test_a_name_that_is_renamed_over_always_opens(mount):
    top, done = mount(), threading.Event()

    def read():
        while not done.is_set():
            assert (top / "current").read_text() == "x"

    (top / "state").write_text("x")
    (top / "current").symlink_to("state")
    with ThreadPoolExecutor(6) as pool:
        readers = [pool.submit(read) for _ in range(6)]
        try:
            for _ in range(300):
                (top / "next").write_text("x")
                (top / "next").rename(top / "state")
                (top / "next").symlink_to("state")
                (top / "next").rename(top / "current")
        finally:
            done.set()
        for reader in readers:
            reader.result()


def test_renames_and_removals_that_race_in_several_mounts_succeed_or_find_nothing(mount):
    tops = [mount() for _ in range(3)]

    def race(number):
        a, b, own = (tops[number % 3] / name for name in ("a", "b", f"own{number}"))
        for _ in range(100):
            own.write_text("x")
            for call, *args in [
                (os.rename, own, a),
                (os.rename, a, b),
                (os.stat, b),
                (b.read_text,),
                (os.unlink, b),
            ]:
                with contextlib.suppress(FileNotFoundError):
                    call(*args)

    with ThreadPoolExecutor(9) as pool:
        list(pool.map(race, range(9)))


def test_a_mount_that_is_ended_under_a_writer_fails(cluster, container, tmp_path):
    with cluster.spawn("arden", "mount", "--timeout", "3", container, tmp_path) as process:
        eventually(lambda: os.path.ismount(tmp_path))
        with contextlib.suppress(OSError), open(tmp_path / "half", "wb"):
            process.terminate()
            process.wait(PATIENCE)
        assert (process.returncode, b"still open for writing" in process.stderr.read()) == (1, True)
