"""Open bugs that journal/promises.md lists, in the form of those in test_known_issues.py."""

import contextlib
import errno
import os
import signal
import subprocess
import sys
import time

import plait
import pytest
from harness import PATIENCE, eventually, noise
from known import PROMISE
from mounts import mounted, opened
from test_known_issues import MIB, catch_up, own_cluster, partitioned, pytestmark  # noqa: F401

# ruff: noqa: F811


@contextlib.contextmanager
def broken_by(error, *numbers):
    """This error, with one of these numbers if any are given, breaks the promise."""
    try:
        yield
    except error as raised:
        if numbers and raised.errno not in numbers:
            raise
        raise AssertionError(PROMISE) from raised


@contextlib.contextmanager
def stopped(*pids):
    try:
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
        yield
    finally:
        for pid in pids:
            os.kill(pid, signal.SIGCONT)


def set_quota(cluster, container, *limit):
    eventually(lambda: b"all 9 nodes" in cluster.admin("quota", container, *limit).stdout)


def freed_bytes(cluster):
    return sum(node["freed_bytes"] for node in cluster.status("arden")["nodes"])


def test_a_result_shows_only_with_its_input_from_another_placement(new_cluster):
    cluster = new_cluster("--nodes", "2")
    cluster.admin("place", "inputs", "--sites", "arden,brisk")
    inputs, results = (cluster.connect("arden", name) for name in ("inputs", "results"))
    inputs.put("first", b"")
    far_inputs = cluster.connect("brisk", "inputs", after=inputs.token())
    far_results = cluster.connect("brisk", "results")
    cluster.dev("partition", "arden", "brisk")  # Corvel relays only the results.
    inputs.put("reads", b"ACGT")
    results.wait_for(inputs.token(), PATIENCE)
    results.put("calls", inputs.get("reads"))
    with contextlib.suppress(plait.WaitTimeoutError):
        far_results.wait_for(cluster.connect("arden", "results").site_token(), PATIENCE)
    assert not far_results.exists("calls") or far_inputs.exists("reads"), PROMISE


def test_a_mounts_reader_goes_on_after_a_late_append(own_cluster, container, tmp_path):
    here, there = (own_cluster.connect(site, container) for site in ("arden", "brisk"))
    with mounted(own_cluster, "arden", container, tmp_path) as top, contextlib.ExitStack() as stack:
        with partitioned(own_cluster):
            there.append("log", b"early\n")
            time.sleep(1)
            here.append("log", b"later\n")
            catch_up(top, here.token())
            log = stack.enter_context(opened(top / "log", os.O_RDONLY))
            assert os.read(log, 100) == b"later\n"
        catch_up(top, there.token())
        with broken_by(OSError, errno.ESTALE):
            assert os.read(log, 100) == b"early\n"


def test_python_truncates_a_hard_link(mount, arden):
    ((top := mount()) / "a").write_bytes(b"old")
    os.link(top / "a", top / "b")
    arden.wait_for(arden.site_token(), PATIENCE)
    with broken_by(plait.InvalidError):
        arden.truncate("a", 1)
    assert arden.get("b") == b"o"


def test_a_refused_write_stops_no_rename_in_its_mount(cluster, container, tmp_path):
    set_quota(cluster, container, "--bytes", "1MiB")
    with mounted(cluster, "arden", container, tmp_path, code=1) as top:
        (top / "other").write_bytes(b"x")
        with pytest.raises(OSError) as refusal:
            (top / "data").write_bytes(noise(3 * MIB))
        assert refusal.value.errno == errno.EDQUOT
        with broken_by(OSError, errno.EDQUOT):
            (top / "other").rename(top / "moved")


def test_files_are_saved_at_a_site_that_restarts_in_a_partition(new_cluster):
    cluster = new_cluster("--sites", "arden,brisk", "--nodes", "2")
    cluster.run("arden", "put", "--flush", "-", "test/first")
    cluster.dev("partition", "arden")
    cluster.kill(*cluster.nodes("arden"))
    for node in cluster.nodes("arden"):
        cluster.dev("start", node)
    cluster.connect("arden").put("plain", b"x")
    session = cluster.connect("arden", timeout=15)
    with broken_by(plait.UnavailableError), session.writer("saved") as file:
        file.write(b"x")


def test_any_two_machines_save_a_file(new_cluster):
    cluster = new_cluster("--sites", "arden", "--nodes", "5")
    cluster.run("arden", "put", "-", "test/first")
    cluster.kill("arden-2", "arden-3", "arden-4")
    cluster.connect("arden").put("plain", b"x")
    session = cluster.connect("arden", timeout=15)
    with broken_by(plait.UnavailableError), session.writer("saved") as file:
        file.write(b"x")


def test_an_early_session_closes_without_another_site(new_cluster):
    cluster = new_cluster("--sites", "arden,brisk", "--nodes", "2", "--mbit", "1")
    far = cluster.connect("arden")
    far.put_many((f"{number}", noise(MIB // 4, number)) for number in range(120))
    step = plait.connect(cluster.config("brisk"), "test", early=True, timeout=15)
    try:
        step.wait_for(far.token(), PATIENCE)
        step.put("size", b"%d" % step.stat("119").size)
        cluster.dev("partition", "arden")
        with broken_by((plait.UnavailableError, plait.WaitTimeoutError)):
            step.close()
    finally:
        step.abort()


def test_a_stopped_programs_view_is_kept(new_cluster):
    cluster = new_cluster("--sites", "arden", "--nodes", "2", "--retention", "1s")
    cluster.run("arden", "put", "-", "test/f", input=noise(MIB))
    script = """
import plait, sys
view = plait.connect(sys.argv[1], "test").view()
print(view.stat("f").size, flush=True)
sys.stdin.read()
try:
    print(len(view.get("f")))
except plait.ExpiredError:
    print("expired")
"""
    command = [sys.executable, "-c", script, cluster.config("arden")]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as program:
        assert int(program.stdout.readline()) == MIB
        with stopped(program.pid):
            cluster.run("arden", "rm", "test/f")
            deadline = time.monotonic() + PATIENCE
            while freed_bytes(cluster) < 2 * MIB and time.monotonic() < deadline:
                time.sleep(0.5)
        said = program.communicate(timeout=PATIENCE)[0]
    assert said != b"expired\n", PROMISE
    assert int(said) == MIB


@pytest.mark.timed
def test_a_stopped_mount_that_only_read_delays_no_writer(cluster, container, mount, tmp_path):
    ((top := mount()) / "d").mkdir()
    (top / "d/f").write_bytes(b"x")
    with cluster.spawn("arden", "mount", container, tmp_path, stderr=None) as reader:
        try:
            eventually(lambda: os.path.ismount(tmp_path), "the mount")
            for _ in range(10):  # The reader may be between two leases.
                for _ in range(40):  # A directory is leased once it has been quiet for 2 s.
                    assert (tmp_path / "d/f").read_bytes() == b"x"
                    time.sleep(0.1)
                with stopped(reader.pid):
                    began = time.monotonic()
                    (top / "d/g").write_bytes(b"x")
                    assert time.monotonic() - began < 0.8, PROMISE
        finally:
            subprocess.run(["fusermount3", "-quz", tmp_path])
