"""Quotas on a container's bytes and files."""

import contextlib
import errno
import os

import plait
import pytest
from harness import eventually, noise, paths
from mounts import mounted

MIB = 1 << 20


def limit(cluster, container, *limits):
    eventually(lambda: b"all 9 nodes" in cluster.admin("quota", container, *limits).stdout)


def used(cluster, site, container):
    return cluster.run(site, "quota", container).stdout.decode()


def fill(connect, name, data):
    """Puts files until one is refused. Gives how many were taken, and the session that outlasted that."""
    session, count, ends = connect(), 0, 0
    while count < 1000:
        try:
            session.put(f"{name}{count}", data)
            count += 1
        except plait.QuotaError as error:
            assert error.errno == errno.EDQUOT
            return count, session
        except plait.EndedNoSpaceError:
            # It has moved to another node at that very moment, which cannot happen every time.
            session, ends = connect(), ends + 1
            assert ends < 3, "sessions end at the quota"
    raise AssertionError("the quota never applied")


def test_a_quota_stops_writes_and_never_deletes_or_renames(cluster, container, brisk):
    assert "has no quota" in used(cluster, "arden", container)
    limit(cluster, container, "--bytes", "4MiB")
    count, arden = fill(lambda: cluster.connect("arden", container), "f", noise(MIB))
    assert count == 4
    with pytest.raises(plait.QuotaError, match=f"{container} may hold 4194304 bytes"):
        arden.append("f0", b"x")
    arden.rename("f0", "renamed")
    brisk.wait_for(arden.token())
    assert used(cluster, "brisk", container) == "bytes\t4194304\t4194304\nfiles\t4\tnone\n"
    with pytest.raises(plait.QuotaError):
        brisk.put("g", b"x")

    limit(cluster, container, "--bytes", "2MiB")
    for name in ("renamed", "f1", "f2"):
        brisk.delete(name)
    brisk.put("g", b"x")
    assert paths(brisk.list()) == ["f3", "g"]
    assert f"{container}\tbytes 2097152\tfiles none" in cluster.admin("quota").stdout.decode()
    limit(cluster, container, "--bytes", "none")
    brisk.put("large", noise(8 * MIB))


def test_what_is_replaced_does_not_count(cluster, container, arden):
    limit(cluster, container, "--files", "20", "--bytes", "1MiB")
    for _ in range(60):
        arden.put("same", noise(50_000))
    count, arden = fill(lambda: cluster.connect("arden", container), "f", b"")
    assert count == 19
    arden.append("same", b"more")


def test_a_mount_reports_the_quota_and_gives_edquot(cluster, container, tmp_path):
    limit(cluster, container, "--bytes", "8MiB", "--files", "100")
    folder = tmp_path / "mount"

    def write(name, size):
        with open(folder / name, "wb") as file:
            file.write(noise(size))
            file.flush()
            os.fsync(file.fileno())

    def room():
        space = os.statvfs(folder)
        return space.f_blocks * space.f_frsize, space.f_bavail * space.f_frsize, space.f_files, space.f_ffree

    with mounted(cluster, "arden", container, folder, code=1):
        write("first", 2 * MIB)
        eventually(lambda: room() == (8 * MIB, 6 * MIB, 100, 99), "df to show the file")
        with pytest.raises(OSError, match="quota") as refusal:
            write("second", 20 * MIB)
        assert refusal.value.errno == errno.EDQUOT
        for name in os.listdir(folder):
            os.unlink(folder / name)
        eventually(lambda: room() == (8 * MIB, 8 * MIB, 100, 100), "df to show the room")
        write("third", 4 * MIB)


def test_a_new_file_that_was_refused_goes_on_giving_edquot(cluster, container, arden, tmp_path):
    limit(cluster, container, "--files", "1")
    arden.put("only", b"")
    with mounted(cluster, "arden", container, tmp_path / "mount", code=1) as folder:
        file = os.open(folder / "new", os.O_WRONLY | os.O_CREAT | os.O_EXCL)
        for call, *args in ((os.fsync,), (os.write, b"x"), (os.setxattr, "user.a", b""), (os.close,)):
            os.fstat(file)
            with pytest.raises(OSError) as refusal:
                call(file, *args)
            assert refusal.value.errno == errno.EDQUOT


def test_a_listing_in_a_mount_shows_no_file_that_is_then_refused(cluster, container, arden, tmp_path):
    limit(cluster, container, "--files", "1")
    arden.put("only", b"")
    listed = set()
    with mounted(cluster, "arden", container, tmp_path / "mount", code=1) as folder:
        for _ in range(50):
            os.listdir(folder)
            file = os.open(folder / "new", os.O_WRONLY | os.O_CREAT | os.O_EXCL)
            listed.update(os.listdir(folder))
            with contextlib.suppress(OSError):
                os.close(file)
        assert listed == set(os.listdir(folder)) and "new" not in listed
