"""Nothing passes a write that was refused, and a refusal fails only its own call."""

import contextlib
import errno
import os
import subprocess
import threading

import plait
import pytest
from harness import eventually, noise, paths
from mounts import mounted

MIB = 1 << 20


@pytest.fixture
def limit(cluster, container):
    return lambda *limits: eventually(
        lambda: b"all 9 nodes" in cluster.admin("quota", container, *limits).stdout
    )


def exceeds(call, *args):
    with pytest.raises(OSError) as refusal:
        call(*args)
    assert refusal.value.errno == errno.EDQUOT


@pytest.mark.parametrize("size", [200_000, 3 * MIB], ids=["wholly", "partly"])
def test_no_kind_of_marker_follows_a_refused_file_until_there_is_room(
    cluster, container, arden, limit, tmp_path, size
):
    arden.put_many({"ballast": noise(MIB), "incomplete": b"", "next": b"x"})
    arden.mkdir("lock")
    arden.publish()
    limit("--bytes", str(MIB + size // 2))
    with mounted(cluster, "arden", container, tmp_path, code=1) as top:
        exceeds((top / "data").write_bytes, noise(size))
        exceeds((top / "done").touch)
        exceeds((top / "folder").mkdir)
        exceeds((top / "link").symlink_to, "data")
        exceeds(os.link, top / "next", top / "twin")
        exceeds((top / "next").rename, top / "final")
        exceeds((top / "next").chmod, 0o444)
        exceeds((top / "incomplete").unlink)
        exceeds((top / "lock").rmdir)
        exceeds(os.getxattr, top, "user.plait.token")
        assert set(os.listdir(top)) - {"data"} == {"ballast", "incomplete", "lock", "next"}
        (top / "ballast").unlink()
        arden.wait_for(arden.site_token())
        (top / "small").write_bytes(b"fits")


def test_a_write_whose_error_no_program_gets_keeps_its_source(cluster, container, arden, limit, tmp_path):
    arden.put("source", noise(MIB))
    arden.publish()
    limit("--bytes", str(MIB))
    script = "cd $0; echo all of it > copy && rm source"
    done = cluster.run("arden", "run", container, tmp_path, "--", "sh", "-c", script, tmp_path, code=None)
    assert done.returncode != 0
    arden.wait_for(arden.site_token())
    assert "source" in paths(arden.list())


def test_a_mount_goes_on_once_the_file_is_removed_or_started_over(cluster, container, arden, limit, tmp_path):
    limit("--bytes", "1MiB")
    with mounted(cluster, "arden", container, tmp_path, code=1) as top:
        for mend in (os.unlink, lambda path: subprocess.run(["cp", "/dev/null", path], check=True)):
            exceeds((top / "data").write_bytes, noise(3 * MIB))
            mend(top / "data")
            (top / "done").touch()


def test_a_mount_goes_on_once_an_operator_has_made_room(cluster, container, limit, tmp_path):
    limit("--bytes", "1MiB")
    with mounted(cluster, "arden", container, tmp_path, code=1) as top:
        exceeds((top / "data").write_bytes, noise(3 * MIB))
        limit("--bytes", "none")
        eventually(lambda: subprocess.run(["sh", "-c", "echo fits > other"], cwd=top).returncode == 0)


def test_one_threads_refusals_fail_no_delete_or_wait_of_another(arden, limit):
    arden.put_many({f"old/{number}": b"x" for number in range(100)})
    arden.publish()
    limit("--bytes", "1000")
    done = threading.Event()

    def exceed():
        while not done.is_set():
            with contextlib.suppress(plait.QuotaError):
                arden.put("large", noise(5000))

    (writer := threading.Thread(target=exceed)).start()
    try:
        for number in range(100):
            arden.delete(f"old/{number}")
            arden.publish()
    finally:
        done.set()
        writer.join()


def test_a_file_can_be_emptied_but_none_made_when_there_are_too_many(arden, limit):
    arden.put_many({f"{number}": b"x" for number in range(5)})
    arden.publish()
    limit("--files", "2")
    exceeds(arden.truncate, "new", 0)
    arden.truncate("0", 0)
    assert arden.get("0") == b""


def test_what_a_refused_call_had_under_way_fails_no_later_write(arden, limit, tmp_path):
    large = noise(40 * MIB)
    for number in range(300):
        (tmp_path / f"{number}").write_bytes(large[: 200_000 + number])
    limit("--bytes", "100000")
    for _ in range(5):
        for call in (lambda: arden.put("large", large), lambda: arden.upload(tmp_path, "tree")):
            exceeds(call)
            arden.put("small", b"fits")


def test_room_for_part_of_a_long_append_lets_no_marker_pass(cluster, container, arden, limit, tmp_path):
    arden.put("log", b"")
    arden.publish()
    limit("--bytes", "300000")
    with mounted(cluster, "arden", container, tmp_path, code=1) as top:
        file = os.open(top / "log", os.O_WRONLY | os.O_APPEND)
        os.write(file, noise(500_000))
        exceeds(os.close, file)
        exceeds((top / "done").touch)
