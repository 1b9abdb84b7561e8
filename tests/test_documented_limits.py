"""What may surprise a user, but is as the manual says: mostly what a local disk does too."""

import errno
import mmap
import os
import signal
import socket
import subprocess
import sys
import threading
from functools import partial

import plait
import pyarrow as pa
import pytest
from harness import PATIENCE, eventually, noise
from mounts import mounted, mounted_device, opened
from test_known_limits import set_quota, stopped

MIB = 1 << 20


def first_version(session, path):
    with session.at(next(iter(session.history(path)))) as past:
        return past.get(path)


def succeeds(call, error):
    try:
        call()
    except error:
        return False
    return True


@pytest.mark.parametrize("call", ["put", "append"])
@pytest.mark.parametrize("kind", ["link", "directory"])
def test_a_plain_write_replaces_a_link_or_an_empty_directory(mount, arden, kind, call):
    top = mount()
    (top / "target").write_bytes(b"old")
    (top / "name").symlink_to("target") if kind == "link" else (top / "name").mkdir()
    arden.wait_for(arden.site_token(), PATIENCE)
    getattr(arden, call)("name", b"new")
    after = mount("arden", "--after", arden.token())
    assert not (after / "name").is_symlink()
    assert [(after / it).read_bytes() for it in ("name", "target")] == [b"new", b"old"]


def test_a_close_in_a_bare_threads_own_code_saves_what_was_written(arden):
    arden.put("f", b"old")
    file = arden.writer("f")
    with pytest.raises(KeyError):
        try:
            file.write(b"half")
            raise KeyError
        finally:
            (thread := threading.Thread(target=lambda: file.close())).start()
            thread.join()
    assert (arden.get("f"), first_version(arden, "f")) == (b"half", b"old")


def test_a_dropped_arrow_stream_saves_what_was_written(arden):
    arden.put("f", b"old")
    streams = [pa.CompressedOutputStream(pa.PythonFile(arden.writer("f"), "w"), "gzip")]
    streams[0].write(b"half")
    streams.clear()
    assert pa.decompress(arden.get("f"), 4, "gzip", asbytes=True) == b"half"
    assert first_version(arden, "f") == b"old"


def test_a_dropped_file_is_saved_at_a_new_path_with_a_warning(cluster, container, arden):
    script = f"""
import fsspec
def job():
    file = fsspec.filesystem("plait", config={str(cluster.config("arden"))!r}).open("{container}/f", "wb")
    try:
        file.write(b"half")
        raise ValueError
    except ValueError:
        print("failed")
job()
"""
    job = subprocess.run([sys.executable, "-W", "default", "-c", script], capture_output=True)
    assert job.stdout == b"failed\n" and b"ResourceWarning" in job.stderr
    assert cluster.connect("arden", container).get("f") == b"half"


def test_a_mounts_write_returns_once_queued_and_fsync_once_it_is_on_two_disks(new_cluster, tmp_path):
    cluster = new_cluster("--sites", "arden", "--nodes", "2")
    with mounted(cluster, "arden", "test", tmp_path) as top, opened(top / "f") as file:
        os.write(file, b"first")
        os.fsync(file)
        sync = threading.Thread(target=os.fsync, args=[file])
        with stopped(cluster.pid("arden-1")):
            tasks = f"/proc/{cluster.pid('arden-1')}/task"
            eventually(lambda: all(is_stopped(f"{tasks}/{it}") for it in os.listdir(tasks)))
            assert os.write(file, b"second") == 6
            sync.start()
            sync.join(1)
            assert sync.is_alive()
        sync.join()
    assert cluster.connect("arden").get("f") == b"firstsecond"


def is_stopped(task):
    with open(f"{task}/stat") as stat:
        return stat.read().rpartition(")")[2].split()[0] == "T"


def test_a_marker_in_a_mapping_follows_data_that_was_synced(mount, arden):
    top = mount()
    for name in "data", "marker":
        (top / name).write_bytes(b"0")
    with (
        opened(top / "data") as first,
        opened(top / "marker") as second,
        mmap.mmap(first, 0) as data,
        mmap.mmap(second, 0) as marker,
    ):
        data[:] = b"1"
        data.flush()
        marker[:] = b"1"
        marker.flush()
        eventually(lambda: arden.get_many(["marker"]) == [b"1"])
        assert arden.get("data") == b"1"


def test_a_program_that_ignores_a_refusal_can_write_its_marker_but_gets_no_token(
    cluster, container, arden, tmp_path
):
    set_quota(cluster, container, "--bytes", "1MiB")
    token = tmp_path / "token"
    with mounted(cluster, "arden", container, tmp_path / "top", "--token-file", token, code=1) as top:
        with pytest.raises(OSError) as refusal:
            (top / "data").write_bytes(noise(3 * MIB))
        assert refusal.value.errno == errno.EDQUOT
        set_quota(cluster, container, "--bytes", "none")
        eventually(lambda: succeeds((top / "done").touch, OSError))
    arden.wait_for(arden.site_token(), PATIENCE)
    sizes = {it.path: it.size for it in arden.list()}
    assert "done" in sizes and sizes.get("data", 0) < 3 * MIB
    assert not token.exists()


def test_under_apptainer_only_the_token_file_tells_of_a_failed_save(cluster, container, tmp_path):
    """The test plays Apptainer, which passes a mounted device and gives only the command's exit code."""
    set_quota(cluster, container, "--bytes", "1KiB")
    (top := tmp_path / "top").mkdir()
    command = "mount", "--token-file", tmp_path / "token", container
    with (
        mounted_device(top) as device,
        cluster.spawn("arden", *command, f"/dev/fd/{device}", pass_fds=[device]) as process,
    ):
        script = "import os; os.stat('.'); os.write(os.open('out', os.O_CREAT | os.O_WRONLY), bytes(1 << 16))"
        assert subprocess.run([sys.executable, "-I", "-c", script], cwd=top).returncode == 0
        process.send_signal(signal.SIGTERM)
        assert process.wait(PATIENCE) == 1
    assert not (tmp_path / "token").exists()


def test_files_that_appends_make_count_against_the_quota_from_its_next_count(cluster, container, arden):
    set_quota(cluster, container, "--files", "3")
    names = (f"{number}" for number in range(10**6))
    eventually(lambda: not succeeds(lambda: arden.append(next(names), b"x"), plait.QuotaError))
    assert len(list(arden.list())) >= 3


def test_a_node_tells_a_stranger_only_whether_an_address_is_a_nodes(cluster):
    address = cluster.status("arden")["nodes"][0]["address"]
    with socket.create_connection(address.rsplit(":", 1), PATIENCE) as stranger:
        stranger.sendall(b"\xf1" + f"{address}\nnone".encode())
        stranger.shutdown(socket.SHUT_WR)
        assert stranger.makefile("rb").read() == b"\1\0"


def test_history_gives_way_to_new_writes_when_the_disks_fill(new_cluster):
    options = "--retention", "1s", "--history", "1day", "--space-limit", "32MiB"
    cluster = new_cluster("--sites", "arden", "--nodes", "2", *options)
    session = cluster.connect("arden")
    session.put("f", noise(MIB))
    (first,) = session.history("f")
    for number in range(1, 40):
        eventually(partial(succeeds, partial(session.put, "f", noise(MIB, number)), plait.NoSpaceError))

    def read_the_first():
        with session.at(first) as past:
            assert past.get("f") == noise(MIB)

    eventually(lambda: not succeeds(read_the_first, plait.ExpiredError))
    assert session.get("f") == noise(MIB, 39)
