"""Bugs that are open. Each test asserts what should hold, and has a file of its name in journal/bugs."""

import contextlib
import os
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from conftest import running
from harness import PATIENCE, paths
from known import KNOWN_ISSUE, PROMISE
from mounts import mounted, opened

MIB = 1 << 20
pytestmark = KNOWN_ISSUE


@pytest.fixture(scope="module")
def own_cluster(tmp_path_factory):
    with running(tmp_path_factory.mktemp("two"), "--sites", "arden,brisk") as cluster:
        yield cluster


@contextlib.contextmanager
def partitioned(cluster):
    cluster.dev("partition", "arden")
    try:
        yield
    finally:
        cluster.dev("heal")


def token(top):
    return os.getxattr(top, "user.plait.token").decode()


def catch_up(top, token):
    os.getxattr(top, f"user.plait.after.{token}")


def test_a_new_mount_dates_a_directory_after_its_late_change(own_cluster, container, tmp_path):
    here, there = (own_cluster.connect(site, container) for site in ("arden", "brisk"))
    here.put("d/first", b"")
    there.wait_for(here.token(), PATIENCE)
    with partitioned(own_cluster):
        there.put("d/late", b"")
        time.sleep(0.1)
        here.put("target", b"built from d")
        assert paths(here.list("d")) == ["d/first"]
    here.wait_for(there.token(), PATIENCE)
    with mounted(own_cluster, "arden", container, tmp_path, "--after", here.token()) as top:
        assert sorted(os.listdir(top / "d")) == ["first", "late"]
        assert (top / "d").stat().st_mtime_ns > (top / "target").stat().st_mtime_ns, PROMISE


def test_ctrl_c_ends_a_programs_wait_for_a_silent_site(own_cluster, container, tmp_path):
    script = "import os, sys; print(flush=True); sys.stdin.read(); os.listdir()"
    pipes = dict.fromkeys(("stdin", "stdout", "stderr"), subprocess.PIPE)
    with (
        mounted(own_cluster, "arden", container, tmp_path, "--timeout", "1h") as top,
        subprocess.Popen([sys.executable, "-I", "-c", script], cwd=top, **pipes) as job,
        contextlib.ExitStack() as paused,
    ):
        job.stdout.readline()
        for pid in map(own_cluster.pid, own_cluster.nodes("arden")):
            os.kill(pid, signal.SIGSTOP)
            paused.callback(os.kill, pid, signal.SIGCONT)
        job.stdin.close()
        time.sleep(3)
        job.send_signal(signal.SIGINT)
        with contextlib.suppress(subprocess.TimeoutExpired):
            job.wait(3)
        assert job.poll() is not None, PROMISE


def test_a_change_reaches_all_names_of_a_hard_link_or_is_refused(mount, arden):
    ((top := mount()) / "a").write_bytes(b"old")
    os.link(top / "a", top / "b")
    arden.wait_for(token(top), PATIENCE)
    with contextlib.suppress(OSError, ValueError):
        arden.append("a", b"!")
    assert arden.get("a") == arden.get("b"), PROMISE


def test_an_untraced_append_by_writev_with_o_sync_stays_whole(blind_mount, mount):
    def append(top, letter):
        with opened(top / "log", os.O_WRONLY | os.O_APPEND | os.O_SYNC) as log:
            for _ in range(10):
                os.writev(log, [letter] * 1023 + [b"\n"])

    (blind_mount / "log").touch()
    other = mount()
    with ThreadPoolExecutor() as pool:
        for _ in range(50):
            list(pool.map(append, (blind_mount, other), (b"a", b"b")))
            assert set((other / "log").read_bytes().split()) == {b"a" * 1023, b"b" * 1023}, PROMISE
