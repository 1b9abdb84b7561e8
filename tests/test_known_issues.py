"""Bugs that are open. Each test asserts what should hold, and has a file of its name in journal/bugs."""

import contextlib
import errno
import os
import signal
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
import pytest
from conftest import running
from harness import PATIENCE, eventually, noise, paths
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


@pytest.mark.parametrize("call", ["put", "append"])
@pytest.mark.parametrize("kind", ["link", "directory"])
def test_a_plain_write_spares_a_link_or_an_empty_directory(mount, arden, kind, call):
    top = mount()
    (top / "target").write_bytes(b"old")
    (top / "name").symlink_to("target") if kind == "link" else (top / "name").mkdir()
    arden.wait_for(token(top), PATIENCE)
    with contextlib.suppress(IsADirectoryError):
        getattr(arden, call)("name", b"new")
    after = mount("arden", "--after", arden.token()) / "name"
    assert after.is_symlink() if kind == "link" else after.is_dir(), PROMISE


def test_no_marker_follows_a_refused_file_once_there_is_room(cluster, container, arden, tmp_path):
    def limit(size):
        eventually(lambda: b"all 9 nodes" in cluster.admin("quota", container, "--bytes", size).stdout)

    limit("1MiB")
    with mounted(cluster, "arden", container, tmp_path, code=1) as top:
        with pytest.raises(OSError) as refusal:
            (top / "data").write_bytes(noise(3 * MIB))
        assert refusal.value.errno == errno.EDQUOT
        limit("none")
        deadline = time.monotonic() + 30
        while not (top / "done").exists() and time.monotonic() < deadline:
            with contextlib.suppress(OSError):
                (top / "done").touch()
            time.sleep(0.05)
    arden.wait_for(arden.site_token(), PATIENCE)
    sizes = {it.path: it.size for it in arden.list()}
    assert "done" not in sizes or sizes.get("data") == 3 * MIB, PROMISE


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


def test_a_close_in_a_bare_threads_own_code_saves_nothing(arden):
    arden.put("f", b"old")
    file = arden.writer("f")
    with pytest.raises(KeyError):
        try:
            file.write(b"half")
            raise KeyError
        finally:
            (thread := threading.Thread(target=lambda: file.close())).start()
            thread.join()
    assert arden.get("f") == b"old", PROMISE


def test_a_compiled_wrapper_that_compiled_code_drops_saves_nothing(arden):
    arden.put("f", b"old")
    streams = [pa.CompressedOutputStream(pa.PythonFile(arden.writer("f"), "w"), "gzip")]
    streams[0].write(b"half")
    streams.clear()
    assert arden.get("f") == b"old", PROMISE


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
