"""Deleted and overwritten bytes come back, as `du` counts them, and nothing else goes."""

import contextlib
import os
import random
import shutil
import subprocess

import plait
import pytest
from harness import PATIENCE, Cluster, eventually, noise, paths
from mounts import mounted

pytestmark = pytest.mark.disk

BRIEF = "--retention=1s"
SIZE = 4096


def used(cluster, node):
    """The bytes of a node's lanes, without the blocks set aside ahead of a growing file."""
    while True:
        with contextlib.suppress(FileNotFoundError):
            files = [file.stat() for file in (cluster.dir / node / "data/lanes").glob("*/*")]
            return sum(min(file.st_size, file.st_blocks * 512) for file in files)


def shrinks_to(cluster, live, dead):
    """Waits until each node, which holds everything, has the live bytes and at most a tenth of the dead."""
    for node in cluster.nodes():
        eventually(lambda node=node: live <= used(cluster, node) < live * 1.05 + dead / 10, f"{node} to free")


def has_exactly(reader, files):
    assert paths(reader.list(recursive=True)) == sorted(files)
    assert reader.get_many(files) == list(files.values())


def small_files(count, seed=""):
    return {f"d{number % 7}/{number}": noise(SIZE, f"{seed}{number}") for number in range(count)}


def test_random_deletes_come_back_everywhere_and_the_rest_outlasts_lost_disks_and_a_new_site(new_cluster):
    cluster = new_cluster("--sites=arden,brisk", "--nodes=2", "--rtt=20", BRIEF)
    arden, files = cluster.connect("arden"), small_files(3000)
    arden.put_many(files)
    brisk = cluster.connect("brisk", after=arden.token())
    names = random.Random(1).sample(sorted(files), 2000)
    # Other shards' records now name these bytes.
    for name in names[:50]:
        brisk.rename(name, f"renamed/{name}")
        files[f"renamed/{name}"] = files[name]
    for name in names[50:100]:
        brisk.copy(name, f"copied/{name}")
        files[f"copied/{name}"] = files[name]
    brisk.delete_many(names[50:1500])
    files = {name: data for name, data in files.items() if name not in names}
    brisk.put_many(rewritten := {name: noise(SIZE, name) for name in names[1500:]})
    files |= rewritten
    token = brisk.token()
    cluster.end_sessions()
    shrinks_to(cluster, len(files) * SIZE, 1900 * SIZE)
    eventually(lambda: all(node["freed_bytes"] for node in cluster.status("arden")["nodes"]), "the status")

    # Every replica is rebuilt from thinned lanes, one disk is refilled, and so is a whole new site.
    cluster.dev("down")
    for node in cluster.nodes():
        shutil.rmtree(cluster.dir / node / ("data" if node == "arden-0" else "data/index"))
    cluster.dev("up")
    cluster.dev("add", "corvel", "--nodes=2")
    cluster.admin("apply")
    shrinks_to(cluster, len(files) * SIZE, 1900 * SIZE)
    for site in "arden", "brisk", "corvel":
        has_exactly(session := cluster.connect(site, after=token), files)
        session.put(f"{site}.txt", b"")
        session.flush(PATIENCE)
        session.delete(f"{site}.txt")
        token = session.token()
        eventually(lambda site=site: cluster.status(site)["caught_up"], f"{site} to miss nothing")


def test_a_snapshot_keeps_its_bytes_until_it_is_deleted_and_an_abandoned_upload_does_not(new_cluster):
    cluster = new_cluster("--sites=arden", "--nodes=2", BRIEF)
    with cluster.connect("arden") as session:
        session.put_many(files := small_files(1000))
        session.create_snapshot("before")
        session.delete_many(files)
        session.put("big", noise(4 << 20))
        session.write_at("big", 0, noise(4 << 20, 1))
    upload = (abandoned := cluster.connect("arden")).writer("never")
    upload.write(noise(16 << 20))
    upload.discard()
    abandoned.put("marker", b"")
    abandoned.abort()
    shrinks_to(cluster, 1000 * SIZE + (4 << 20), 16 << 20)

    with cluster.connect("arden", "test@before") as snapshot:
        has_exactly(snapshot, files)
    with cluster.connect("arden") as session:
        session.delete_snapshot("before")
    shrinks_to(cluster, 4 << 20, 1000 * SIZE)
    has_exactly(cluster.connect("arden"), {"big": noise(4 << 20, 1), "marker": b""})


def takes_data(cluster, site):
    with contextlib.suppress(plait.NoSpaceError):
        cluster.connect(site).put("probe", b"data")
        return all(node["has_room"] for node in cluster.status(site)["nodes"])


def fill_delete_and_fill_again(cluster):
    """Each round writes until the sites are full, and deletes most of it from the other site."""
    kept = {}
    for turn, (here, there) in enumerate([("arden", "brisk"), ("brisk", "arden")]):
        session, written = cluster.connect(here), {}
        with pytest.raises(plait.NoSpaceError):
            for step in range(1000):
                batch = {
                    f"{turn}/{step}/{name}": data for name, data in small_files(64, f"{turn}.{step}.").items()
                }
                session.put_many(batch)
                written |= batch
                session.flush(PATIENCE)
        assert len(written) * SIZE > 16 << 20
        kept |= dict(random.Random(turn).sample(sorted(written.items()), len(written) // 10))
        with cluster.connect(there) as other:
            other.delete_many([*batch, *(name for name in written if name not in kept)])
            token = other.token()
        shrinks_to(cluster, len(kept) * SIZE, (turn + 1) * len(written) * SIZE)
        for site in here, there:
            eventually(lambda site=site: takes_data(cluster, site), f"{site} to take data again")
    assert cluster.connect("brisk", after=token).get_many(kept) == list(kept.values())


FULL = "--sites=arden,brisk", "--nodes=2", "--rtt=2", BRIEF


def test_sites_at_their_space_limit_take_deletes_and_free_them(new_cluster):
    fill_delete_and_fill_again(new_cluster(*FULL, "--space-limit=32MiB"))


@pytest.fixture
def small_disks(tmp_path):
    """A cluster in which each node has a file system of 40 MiB."""
    if os.geteuid() != 0:
        pytest.skip("only root can make a small disk")
    with contextlib.ExitStack() as stack:
        (cluster := Cluster(tmp_path, *FULL)).down()
        for node in cluster.nodes():
            data = cluster.dir / node / "data"
            subprocess.run(["mount", "-t", "tmpfs", "-o", "size=40m,mode=700", "small", data], check=True)
            stack.callback(subprocess.run, ["umount", "--lazy", data])
        stack.callback(cluster.down)
        cluster.dev("up")
        yield cluster


def test_a_log_that_a_mount_truncates_frees_what_others_appended(new_cluster, tmp_path):
    cluster, lines = new_cluster("--sites=arden", "--nodes=2", BRIEF), list(small_files(500).values())
    session = cluster.connect("arden")
    for line in lines:
        session.append("log", line)
    with mounted(cluster, "arden", "test", tmp_path / "m", "--after", session.token()) as top:
        subprocess.run(["truncate", "-s", "0", top / "log"], check=True)
    shrinks_to(cluster, 0, len(lines) * SIZE)
    assert session.get("log") == b""


def test_full_disks_take_deletes_and_free_them(small_disks):
    fill_delete_and_fill_again(small_disks)


def test_data_is_freed_on_a_disk_that_another_program_has_filled_to_the_last_byte(small_disks):
    session, files = small_disks.connect("arden"), small_files(2000)
    session.put_many(files)
    (reader := small_disks.connect("arden", after=session.token())).publish()
    view = reader.view()
    session.delete_many(doomed := random.Random(1).sample(sorted(files), 1000))
    session.flush(PATIENCE)
    eventually(lambda: not small_disks.status("brisk")["short_of_copies_bytes"], "the second copies")
    for node in small_disks.nodes():
        data = small_disks.dir / node / "data"
        with (data / "other").open("wb", buffering=0) as other:
            other.write(bytes(shutil.disk_usage(data).free - (6 << 20)))
            eventually((data / "spare").exists, "room to be set aside")
            with contextlib.suppress(OSError):
                while other.write(bytes(4096)):
                    pass
    has_exactly(view, files)
    reader.abort()
    shrinks_to(small_disks, 1000 * SIZE, 1000 * SIZE)
    has_exactly(session, {name: data for name, data in files.items() if name not in doomed})
