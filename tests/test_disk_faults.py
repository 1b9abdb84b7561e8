"""Disks that fill up, fail to sync or flip bits."""

import contextlib
import os
import shutil
import subprocess

import plait
import pytest
from harness import PATIENCE, Cluster, Load, eventually, noise, paths, run
from preload import failing_on

pytestmark = pytest.mark.disk

SYNCS = b"int fdatasync(int fd) { return TRIGGERED ? (errno = EIO, -1) : syscall(SYS_fdatasync, fd); }"
SEGMENT_READS = b"""
ssize_t pread64(int fd, void *into, size_t len, off_t at) {
    char link[32], path[4096] = "";
    sprintf(link, "/proc/self/fd/%d", fd);
    int fails = TRIGGERED && readlink(link, path, sizeof path - 1) > 0 && strstr(path, ".seg");
    return fails ? (errno = EIO, -1) : syscall(SYS_pread64, fd, into, len, at);
}
"""


def fill_and_recover(cluster, make_room):
    session, files = cluster.connect("arden"), {}
    with pytest.raises(plait.NoSpaceError):
        for number in range(2000):
            session.put(name := f"f{number}", data := noise(200_000, number))
            files[name] = data
    assert files
    assert b"space" in cluster.run("arden", "put", "-", "test/big", input=noise(20 << 20), code=1).stderr
    eventually(lambda: b"FULL" in cluster.run("arden", "status").stdout, "the status to say so")
    for reader in session, cluster.connect("arden", after=session.token()):
        assert paths(reader.list()) == sorted(files)
        assert reader.get_many(files) == list(files.values())

    make_room()
    eventually(lambda: all(node["has_room"] for node in cluster.status("arden")["nodes"]), "room")
    session.put("after", data := noise(20 << 20))
    assert session.get_many([*files, "after"]) == [*files.values(), data]


def test_a_site_at_its_space_limit_refuses_writes_serves_reads_and_recovers(new_cluster):
    cluster = new_cluster("--sites=arden", "--nodes=2", "--space-limit=32MiB")

    def raise_the_limit():
        cluster.dev("down")
        cluster.dev("up", "--space-limit=1GiB")

    fill_and_recover(cluster, raise_the_limit)


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can make a small disk")
def test_a_full_disk_refuses_writes_serves_reads_and_recovers_without_a_restart(tmp_path):
    with contextlib.ExitStack() as stack:
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=600m", "small", tmp_path], check=True)
        stack.callback(subprocess.run, ["umount", "--lazy", tmp_path])
        stack.callback((cluster := Cluster(tmp_path / "cluster", "--sites=arden", "--nodes=2")).down)
        fill_and_recover(cluster, lambda: subprocess.run(["mount", "-o", "remount,size=2g", tmp_path]))


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can make a small disk")
def test_deletes_make_room_under_a_limit_that_the_file_system_does_not_show(tmp_path):
    with contextlib.ExitStack() as stack:
        cluster = Cluster(tmp_path / "cluster", "--sites=arden", "--nodes=2", "--retention=1s")
        cluster.dev("down")
        for lanes in cluster.dir.glob("*/data/lanes"):
            subprocess.run(["mount", "-t", "tmpfs", "-o", "size=96m", "small", lanes], check=True)
            stack.callback(subprocess.run, ["umount", "--lazy", lanes])
        cluster.dev("up")
        stack.callback(cluster.down)
        session, files = cluster.connect("arden"), {}
        with pytest.raises(plait.NoSpaceError):
            for number in range(1000):
                session.put(name := f"f{number}", data := noise(200_000, number))
                files[name] = data
        assert len(files) > 350
        eventually(lambda: b"FULL" in cluster.run("arden", "status").stdout, "the status to say so")
        for name in list(files)[::2]:
            session.delete(name)
            del files[name]
        eventually(lambda: all(node["has_room"] for node in cluster.status("arden")["nodes"]), "room")
        session.put("after", data := noise(5 << 20))
        assert session.get_many([*files, "after"]) == [*files.values(), data]


@pytest.mark.parametrize("code", [b"ENOSPC", b"EDQUOT"])
def test_syncs_without_room_acknowledge_nothing_and_stop_no_node(new_cluster, tmp_path, code):
    with failing_on(trigger := tmp_path / "fail", SYNCS.replace(b"EIO", code)):
        cluster = new_cluster("--sites=arden", "--nodes=2")
    (session := cluster.connect("arden")).put("kept", b"data")
    trigger.touch()
    cluster.run("arden", "put", "--timeout=3", "-", "test/refused", input=b"more", code=1)
    trigger.unlink()
    cluster.run("arden", "health", "--strict", "--wait", f"{PATIENCE:.0f}s")
    session.put("later", b"data")
    # Only what was published is in a new session's first view.
    token = session.token()
    cluster.dev("down")
    cluster.dev("up")
    assert cluster.connect("arden", after=token).get_many(["kept", "later"]) == [b"data"] * 2


def test_a_sync_that_fails_during_a_start_is_not_forgotten_by_the_next(new_cluster, tmp_path):
    cluster = new_cluster("--sites=arden")
    cluster.dev("stop", "arden-1")
    (trigger := tmp_path / "fail").touch()
    with failing_on(trigger, SYNCS):
        run("dev", "start", cluster.dir, "arden-1", code=1)
    assert b"out of service" in run("dev", "start", cluster.dir, "arden-1", code=1).stderr


def test_a_failed_sync_takes_the_node_out_of_service_until_its_disk_is_emptied(new_cluster, tmp_path):
    cluster, trigger = new_cluster("--sites=arden"), tmp_path / "fail"
    cluster.dev("stop", "arden-1")
    with failing_on(trigger, SYNCS):
        cluster.dev("start", "arden-1")

    def up():
        return cluster.status("arden")["nodes"][1]["up"]

    with Load(cluster, ["arden"]) as load:
        eventually(up, "the node to serve")
        trigger.touch()
        eventually(lambda: not up(), "the node to stop")
        assert "Input/output error" in (cluster.dir / "arden-1/data/BROKEN").read_text()
        assert b"Input/output error" in run("dev", "start", cluster.dir, "arden-1", code=1).stderr
        shutil.rmtree(cluster.dir / "arden-1/data")
        cluster.dev("start", "arden-1")
        eventually(up, "the emptied node to serve")
    load.verify(cluster.connect("arden", "load"))


def test_a_start_destroys_nothing_that_the_disk_fails_to_read(new_cluster, tmp_path):
    cluster = new_cluster("--sites=arden", "--nodes=2")
    with cluster.connect("arden") as session:
        session.put("kept", data := noise(50_000))
    cluster.kill(*cluster.nodes())
    (trigger := tmp_path / "fail").touch()
    with failing_on(trigger, SEGMENT_READS):
        for node in cluster.nodes():
            cluster.dev("start", node)
    cluster.kill(*cluster.nodes())
    cluster.dev("up")
    assert cluster.connect("arden").get("kept") == data


def flip_a_bit(cluster, node, data):
    """Damages `data` where the node stores it, and returns the lane's folder and the file's sound bytes."""
    segments = (cluster.dir / node / "data/lanes").glob("*/*")
    with (segment := next(it for it in segments if data[:64] in it.read_bytes())).open("r+b") as file:
        offset = (sound := file.read()).index(data[:64])
        os.pwrite(file.fileno(), bytes([sound[offset] ^ 4]), offset)
    return segment.parent, sound


def test_the_scrub_heals_a_flipped_bit_that_nobody_reads(new_cluster):
    cluster = new_cluster("--sites=arden", "--nodes=2")
    with cluster.connect("arden") as session:
        session.put_many(files := {f"f{number}": noise(50_000, number) for number in range(40)})
    lane, sound = flip_a_bit(cluster, "arden-0", files["f20"])

    def healed():
        # The node renames a segment when it finds damage.
        with contextlib.suppress(FileNotFoundError):
            return any(segment.read_bytes().startswith(sound) for segment in lane.iterdir())

    eventually(healed, "the scrub and the repair")
    cluster.destroy("arden-1")
    cluster.dev("up")
    assert cluster.connect("arden").get_many(files) == list(files.values())


def test_damaged_bytes_come_from_another_site_or_fail_until_they_are_declared_lost(new_cluster):
    cluster = new_cluster("--sites=arden,brisk", "--nodes=2", "--rtt=20")
    session = cluster.connect("arden")
    for name in "here", "everywhere":
        session.put(name, noise(50_000, name))
    session.flush(PATIENCE)
    for node in cluster.nodes("arden"):
        flip_a_bit(cluster, node, noise(50_000, "here"))
    assert session.get("here") == noise(50_000, "here")

    # The nodes are stopped, or the scrub could mend one copy from another meanwhile.
    cluster.dev("down")
    for node in cluster.nodes():
        flip_a_bit(cluster, node, noise(50_000, "everywhere"))
    cluster.dev("up")
    for site in "arden", "brisk":
        with pytest.raises(plait.UnavailableError):
            cluster.connect(site, after=session.token(), timeout=5).get("everywhere")
    (gap,) = eventually(lambda: cluster.status("arden")["missing"], "the status to name the range")
    assert not cluster.status("arden")["caught_up"]
    session.put("later", b"")
    with pytest.raises(plait.FlushError):
        session.flush(2)

    token = session.token()
    cluster.admin("declare-lost", gap["lane"], "--yes")
    eventually(lambda: not cluster.status("arden")["missing"], "nothing to be missing")
    with pytest.raises(plait.FlushError):
        session.flush(2)
    with pytest.raises(plait.ClosedError, match="declared lost"):
        session.get("here")
    (fresh := cluster.connect("arden", after=token)).put("last", b"")
    fresh.flush(PATIENCE)
    assert paths(cluster.connect("brisk", after=fresh.token()).list()) == ["here", "last", "later"]
