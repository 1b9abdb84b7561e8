"""Disks come back after the data that they name has been freed."""

import shutil

import plait
import pytest
from harness import PATIENCE, eventually, noise

TWO_SITES = ("--sites=arden,brisk", "--rtt=20", "--retention=1s")
DATA = noise(1 << 20)


def back_up(cluster, nodes):
    cluster.kill(*nodes)
    for node in nodes:
        shutil.copytree(cluster.dir / node / "data", cluster.dir / node / "backup")


def restore(cluster, nodes):
    cluster.destroy(*nodes)
    for node in nodes:
        (cluster.dir / node / "backup").rename(cluster.dir / node / "data")
    cluster.dev("up")


def settle(cluster, site):
    def is_settled():
        status = cluster.status(site)
        return status["caught_up"] and status["index_complete"] and all(it["up"] for it in status["nodes"])

    eventually(is_settled, f"{site} to settle")


def delete_and_free(cluster, path):
    with cluster.connect("brisk") as session:
        session.delete(path)

    def is_freed(site):
        return sum(node["freed_bytes"] for node in cluster.status(site)["nodes"]) >= 2 * len(DATA)

    eventually(lambda: is_freed("arden") and is_freed("brisk"), "both sites to free it")


def test_an_old_disks_rename_does_not_hide_a_file_behind_freed_bytes(new_cluster):
    cluster = new_cluster(*TWO_SITES, "--nodes=4", "--shards=1")
    with cluster.connect("brisk") as brisk:
        brisk.put_many({"f": DATA, "g": b"good"})
        brisk.flush(PATIENCE)
        arden = cluster.connect("arden", after=brisk.token())
    holders, others = cluster.nodes("arden")[:2], cluster.nodes("arden")[2:]
    assert arden.get("g") == b"good"
    settle(cluster, "arden")
    # The rename reaches no cut, since the site has no majority, and no other site.
    cluster.kill(*others, *cluster.nodes("brisk"))
    arden.rename("f", "g")
    cluster.end_sessions()
    back_up(cluster, holders)
    cluster.destroy(*holders)
    cluster.dev("up")
    delete_and_free(cluster, "f")

    restore(cluster, holders[:1])
    for site in "arden", "brisk":
        settle(cluster, site)
        # The rename was lost with both its disks. It may come back only if it took its bytes along.
        assert cluster.connect(site).get("g") in (b"good", DATA)


def test_a_restored_site_that_is_cut_off_keeps_what_it_copies(new_cluster):
    cluster = new_cluster(*TWO_SITES)
    with cluster.connect("brisk") as brisk:
        brisk.put("f", DATA)
        brisk.flush(PATIENCE)
        cluster.connect("arden", after=brisk.token()).close()
    back_up(cluster, nodes := cluster.nodes("arden"))
    cluster.dev("up")
    delete_and_free(cluster, "f")
    cluster.dev("partition", "arden")
    restore(cluster, nodes)

    arden = cluster.connect("arden")
    with pytest.raises(plait.UnavailableError, match="all nodes of the site have restarted"):
        arden.create_snapshot("early")
    arden.copy("f", "g")
    cluster.dev("heal")
    arden.flush(PATIENCE)
    token = arden.token()
    brisk = cluster.connect("brisk", after=token)
    cluster.destroy(*nodes)
    assert brisk.get("g") == DATA
