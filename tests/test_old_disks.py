"""Disks come back after the data that they name has been freed."""

import glob
import os
import shutil

import plait
import pytest
from harness import PATIENCE, SITES, eventually, noise, run

TWO_SITES = ("--sites=arden,brisk", "--rtt=20", "--retention=1s")
THREE_SITES = ("--rtt=20", "--retention=1s")
DATA = noise(1 << 20)


def back_up(cluster, nodes):
    cluster.kill(*nodes)
    for node in nodes:
        shutil.copytree(cluster.dir / node / "data", cluster.dir / node / "backup")


def restore(cluster, nodes):
    cluster.destroy(*nodes)
    for node in nodes:
        (cluster.dir / node / "backup").rename(cluster.dir / node / "data")


def start(cluster, nodes, clock="+0"):
    [library] = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
    faked = {"LD_PRELOAD": library, "FAKETIME": clock, "FAKETIME_DONT_FAKE_MONOTONIC": "1"}
    for node in nodes:
        run("dev", "start", cluster.dir, node, env={**os.environ, **faked})


def settle(cluster, site):
    def is_settled():
        status = cluster.status(site)
        held = status["held_back"]
        is_linked = all(
            it["reachable"] and it["lag_bytes"] == it["lead_bytes"] == 0 for it in status["links"]
        )
        only_lacks = held and all(it["lacks"] for it in held) and is_linked and not status["missing"]
        is_level = status["caught_up"] or only_lacks
        return is_level and status["index_complete"] and all(it["up"] for it in status["nodes"])

    eventually(is_settled, f"{site} to settle")


def freed_bytes(cluster, site):
    return sum(node["freed_bytes"] for node in cluster.status(site)["nodes"])


def delete_and_free(cluster, path, sites):
    with cluster.connect("brisk") as session:
        session.delete(path)
    eventually(lambda: all(freed_bytes(cluster, it) >= 2 * len(DATA) for it in sites), "the sites to free it")


def shows(cluster, site, files):
    def is_shown():
        try:
            return cluster.connect(site, timeout=5).get_many(files) == list(files.values())
        except plait.UnavailableError:
            return False

    eventually(is_shown, f"{site} to show {list(files)}")


def copy_outside_any_cut(cluster, session, others):
    """Arden loses its majority and Brisk, and `f` is copied to `g` while the last cut is still recent.

    A rename would need the majority for its claim. A copy writes the same record at `g`."""

    def is_in_time():
        cluster.dev("up")
        settle(cluster, "arden")
        cluster.kill(*cluster.nodes("brisk"))
        cluster.send_kill(*others)
        try:
            session.copy("f", "g")
            return True
        except plait.UnavailableError as error:
            assert "waiting for a read" in str(error)
            return False
        finally:
            cluster.kill(*others)

    assert any(is_in_time() for _ in range(10))


def bring_one_back_after_freeing(cluster, holders):
    cluster.end_sessions()
    back_up(cluster, holders)
    cluster.destroy(*holders)
    cluster.dev("up")
    delete_and_free(cluster, "f", ["arden", "brisk"])
    restore(cluster, holders[:1])
    cluster.dev("up")


def test_an_old_disks_copy_does_not_hide_a_file_behind_freed_bytes(new_cluster):
    cluster = new_cluster(*TWO_SITES, "--nodes=4", "--shards=1")
    with cluster.connect("brisk") as brisk:
        brisk.put_many({"f": DATA, "g": b"good"})
        brisk.flush(PATIENCE)
        arden = cluster.connect("arden", after=brisk.token())
    holders, others = cluster.nodes("arden")[:2], cluster.nodes("arden")[2:]
    assert arden.get("g") == b"good"
    settle(cluster, "arden")
    copy_outside_any_cut(cluster, arden, others)
    bring_one_back_after_freeing(cluster, holders)
    for site in "arden", "brisk":
        settle(cluster, site)
        # The rename was lost with both its disks. It comes back only if this one has its bytes too.
        assert cluster.connect(site).get("g") in (b"good", DATA)


def test_a_write_behind_such_a_copy_shows_once_the_freed_bytes_are_declared_lost(new_cluster):
    cluster = new_cluster(*TWO_SITES, "--nodes=4", "--shards=1")
    holders, others = cluster.nodes("arden")[:2], cluster.nodes("arden")[2:]
    arden = cluster.connect("arden")
    # The bytes and the rename get different disks.
    cluster.kill(*holders)
    arden.put_many({"f": DATA, "g": b"good"})
    cluster.dev("up")
    arden.flush(PATIENCE)
    settle(cluster, "arden")
    assert arden.get("g") == b"good"
    copy_outside_any_cut(cluster, arden, others)
    arden.put("behind", b"sound")
    bring_one_back_after_freeing(cluster, holders)

    def lacks():
        return [gap for log in cluster.status("arden")["held_back"] for gap in log["lacks"]]

    eventually(lacks, "the status to list the freed bytes")
    assert cluster.connect("arden").get_many(["g", "behind"]) == [b"good", None]
    for lane in {gap["lane"] for gap in lacks()}:
        cluster.admin("declare-lost", lane, "--yes")
    for site in "arden", "brisk":
        shows(cluster, site, {"behind": b"sound"})
        assert cluster.connect(site).get("g") == b"good"


def restore_two_sites(cluster, clock):
    """Cuts off Corvel, which has freed `f`, and puts the others on disks that still have that file."""
    with cluster.connect("brisk") as brisk:
        brisk.put("f", DATA)
        token = brisk.token()
    for site in SITES:
        cluster.connect(site, after=token).close()
    back_up(cluster, nodes := cluster.nodes("arden") + cluster.nodes("brisk"))
    cluster.dev("up")
    delete_and_free(cluster, "f", SITES)
    cluster.dev("partition", "corvel")
    restore(cluster, nodes)
    start(cluster, nodes, clock)
    cluster.admin("vouch", "brisk")


@pytest.mark.parametrize("clock", ["+0", "-1h"])
def test_a_site_fetches_back_the_bytes_of_a_restored_sites_rename_and_snapshot(new_cluster, clock):
    cluster = new_cluster(*THREE_SITES)
    restore_two_sites(cluster, clock)
    arden = cluster.connect("arden")
    arden.create_snapshot("before")
    arden.rename("f", "g")
    cluster.destroy(*cluster.nodes("brisk"))
    cluster.dev("heal")
    arden.flush(PATIENCE)
    corvel = cluster.connect("corvel", after=arden.token())
    cluster.destroy(*cluster.nodes("arden"))
    assert corvel.get("g") == DATA
    assert cluster.run("corvel", "cat", "test@before/f").stdout == DATA


@pytest.mark.parametrize("clock", ["+0", "-1h"])
def test_an_acknowledged_rename_at_a_restored_site_outlasts_a_power_cut_there(new_cluster, clock):
    cluster = new_cluster(*THREE_SITES)
    restore_two_sites(cluster, clock)
    arden = cluster.connect("arden")
    assert arden.get("f") == DATA
    cluster.dev("partition", "arden")
    arden.rename("f", "g")
    arden.put("later", b"plain")
    cluster.kill(*cluster.nodes("arden"))
    start(cluster, cluster.nodes("arden"), clock)
    cluster.dev("heal")
    for site in SITES:
        shows(cluster, site, {"f": None, "g": DATA, "later": b"plain"})


@pytest.mark.parametrize("clock", ["+0", "-1h"])
def test_a_rename_that_was_flushed_to_a_restored_site_outlives_its_own(new_cluster, clock):
    cluster = new_cluster(*THREE_SITES)
    back_up(cluster, old := cluster.nodes("brisk")[:2])
    cluster.dev("up")
    arden = cluster.connect("arden")
    arden.put_many({"f": b"result", "scratch": DATA})
    arden.flush(PATIENCE)
    shows(cluster, "brisk", {"scratch": DATA})
    delete_and_free(cluster, "scratch", SITES)
    cluster.dev("partition", "corvel")
    cluster.kill(*cluster.nodes("brisk"))
    arden.rename("f", "g")
    restore(cluster, old)
    cluster.kill(*cluster.nodes("arden"))
    start(cluster, old, clock)
    start(cluster, cluster.nodes("arden"))
    arden.flush(PATIENCE)

    cluster.destroy(*cluster.nodes("arden"))
    cluster.kill(*old)
    start(cluster, cluster.nodes("brisk"), clock)
    cluster.dev("heal")
    for site in "brisk", "corvel":
        shows(cluster, site, {"f": None, "g": b"result"})


def test_a_rename_after_a_restart_with_a_dead_node_copies_no_bytes(new_cluster):
    cluster = new_cluster(*THREE_SITES)
    with cluster.connect("arden") as arden:
        arden.put_many({f"a/{n}": noise(65536, n) for n in range(100)})
        arden.flush(PATIENCE)
    cluster.kill(*cluster.nodes())
    start(cluster, cluster.nodes()[:-1])
    arden = cluster.connect("arden")
    assert arden.get("a/0") == noise(65536, 0)

    def held_bytes():
        return sum(node["held_bytes"] for node in cluster.status("arden")["nodes"])

    eventually(lambda: held_bytes() > 2 * 100 * 65536, "all nodes to report")
    before = held_bytes()
    arden.rename("a", "b")
    arden.create_snapshot("after")
    arden.flush(PATIENCE)
    assert held_bytes() < before + 100 * 65536 // 10
    shows(cluster, "corvel", {"a/7": None, "b/7": noise(65536, 7)})


def test_space_comes_back_while_one_machine_is_dead(new_cluster):
    cluster = new_cluster(*TWO_SITES, "--nodes=3")
    with cluster.connect("brisk") as brisk:
        brisk.put_many({"first": DATA, "second": noise(len(DATA), 1)})
        brisk.flush(PATIENCE)
    delete_and_free(cluster, "first", ["arden", "brisk"])
    cluster.kill(cluster.status("arden")["cutter"])
    with cluster.connect("brisk") as brisk:
        brisk.delete("second")
    eventually(lambda: freed_bytes(cluster, "brisk") >= 4 * len(DATA), "the other site to free it")
