"""A write that one node may have stored, and that the next has no room for."""

import errno
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import plait
import pytest
from harness import PATIENCE, eventually, noise, paths
from mounts import mounted


def signal_nodes(cluster, number):
    for node in cluster.nodes():
        os.kill(cluster.pid(node), number)


def test_a_write_in_doubt_fails_for_lack_of_space_and_a_mount_goes_on(new_cluster, tmp_path):
    cluster = new_cluster("--sites=arden", "--nodes=2", "--space-limit=32MiB")
    session = cluster.connect("arden")
    with mounted(cluster, "arden", "test", tmp_path / "mount", code=1) as top:
        file = os.open(top / "f", os.O_WRONLY | os.O_CREAT | os.O_SYNC)
        os.write(file, b"kept")
        with pytest.raises(plait.NoSpaceError):
            cluster.connect("arden").put("ballast", noise(64 << 20))
        eventually(lambda: not any(node["has_room"] for node in cluster.status("arden")["nodes"]), "no room")

        with ThreadPoolExecutor() as pool:
            signal_nodes(cluster, signal.SIGSTOP)
            by_mount, by_session = (
                pool.submit(os.write, file, b"lost"),
                pool.submit(session.put, "g", b"lost"),
            )
            # Long enough for both to give up on their nodes. If one has not, its refusal is a plain one.
            time.sleep(2)
            signal_nodes(cluster, signal.SIGCONT)
        assert by_mount.exception().errno == by_session.exception().errno == errno.ENOSPC
        assert isinstance(by_session.exception(), plait.NoSpaceError)
        with pytest.raises(OSError, match="No space"):
            os.close(file)

        assert (top / "f").read_bytes() == b"kept"
        (top / "f").unlink()
        assert not any(top.iterdir())


def test_two_sites_that_filled_up_apart_recover_by_deletes_alone(new_cluster):
    sites = "arden", "brisk"
    cluster = new_cluster("--sites=arden,brisk", "--nodes=2", "--space-limit=32MiB", "--retention=1s")
    sessions, kept = [cluster.connect(site) for site in sites], {}
    cluster.dev("partition", "arden")
    for site, session in zip(sites, sessions, strict=True):
        with pytest.raises(plait.NoSpaceError):
            for number in range(1000):
                session.put(f"{site}/{number}", noise(200_000, number))
                last = number
        # The last file is the furthest behind in the backlog.
        kept[f"{site}/{last}"] = noise(200_000, last)
    cluster.dev("heal")
    for site, session in zip(sites, sessions, strict=True):
        for path in paths(session.list(site)):
            if path not in kept:
                session.delete(path)

    for site, session in zip(sites, sessions, strict=True):
        eventually(lambda site=site: all(node["has_room"] for node in cluster.status(site)["nodes"]), "room")
        session.put(f"after-{site}", noise(1 << 20))
        session.flush(PATIENCE)
    cluster.dev("partition", "arden")
    for session in sessions:
        assert session.get_many(kept) == list(kept.values())
