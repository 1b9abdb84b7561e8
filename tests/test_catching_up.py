"""Nodes and sites that have restarted give no view until they know what was published."""

import contextlib
import glob
import itertools
import os
import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import fsspec
import plait
import pytest
from harness import PATIENCE, eventually, noise

TWO_SITES = ("--sites=arden,brisk", "--rtt=20")
# For calls that must fail.
BRIEFLY = 3.0


def start(cluster, *nodes, **options):
    for node in nodes:
        cluster.plait("dev", "start", cluster.dir, node, **options)


def back_up(cluster, *nodes):
    cluster.kill(*nodes)
    for node in nodes:
        shutil.copytree(cluster.dir / node / "data", cluster.dir / node / "backup")
    cluster.dev("up")


def restore(cluster, *nodes, empty=False):
    cluster.destroy(*nodes)
    for node in nodes:
        if not empty:
            (cluster.dir / node / "backup").rename(cluster.dir / node / "data")
    start(cluster, *nodes)


def restart_apart(cluster, site):
    cluster.dev("partition", site)
    cluster.kill(*cluster.nodes(site))
    start(cluster, *cluster.nodes(site))
    waits(cluster, site)


def waits(cluster, site):
    eventually(lambda: cluster.status(site)["waiting"] == "for_another_site", f"{site} to say that it waits")
    assert not cluster.status(site)["floor"]["sure"]
    assert b"waits to hear from another site" in cluster.run(site, "health", code=1).stderr
    with pytest.raises(plait.UnavailableError):
        cluster.connect(site, timeout=BRIEFLY).exists("anything")


@pytest.mark.parametrize("empty", [False, True])
def test_a_restored_site_never_misses_a_flushed_file(new_cluster, empty):
    cluster = new_cluster(*TWO_SITES, "--mbit=20")
    arden = cluster.nodes("arden")
    back_up(cluster, *arden)
    session = cluster.connect("arden")
    session.put_many((f"bulk/{number}", noise(1 << 16, number)) for number in range(64))
    session.put("last", b"flushed")
    session.flush(PATIENCE)
    cluster.dev("partition", "arden")
    restore(cluster, *arden, empty=empty)
    waits(cluster, "arden")
    cluster.dev("heal")
    assert cluster.connect("arden").get("last") == b"flushed"
    assert cluster.status("arden")["floor"]["sure"]


@pytest.mark.parametrize("empty", [False, True])
def test_two_restarted_nodes_do_not_outvote_the_one_that_is_up_to_date(new_cluster, empty):
    cluster = new_cluster(*TWO_SITES)
    restored, paused, absent = cluster.nodes("arden")
    back_up(cluster, restored)
    cluster.dev("partition", "arden")
    cluster.kill(absent)
    cluster.admin("vouch", "arden")
    with cluster.connect("arden") as session:
        session.put("f", b"published")
    os.kill(cluster.pid(paused), signal.SIGSTOP)
    restore(cluster, restored, empty=empty)
    start(cluster, absent)
    waits(cluster, "arden")
    os.kill(cluster.pid(paused), signal.SIGCONT)
    eventually(lambda: all(node["up"] for node in cluster.status("arden")["nodes"]), "the paused node")
    cluster.dev("heal")
    assert cluster.connect("arden").get("f") == b"published"


def test_a_restored_node_and_one_that_lagged_deny_no_file_of_a_dead_one(new_cluster):
    cluster = new_cluster("--sites=arden")
    restored, dead, lagging = cluster.nodes("arden")
    back_up(cluster, restored)
    cluster.kill(lagging)
    cluster.admin("vouch", "arden")
    with cluster.connect("arden") as session:
        session.put("f", b"published")
    cluster.kill(dead)
    restore(cluster, restored)
    start(cluster, lagging)
    # A lone site gives its absent nodes 3 s.
    with pytest.raises(plait.UnavailableError):
        cluster.connect("arden", timeout=3 + BRIEFLY).exists("f")
    start(cluster, dead)
    assert cluster.connect("arden").get("f") == b"published"


def test_a_waiting_site_acknowledges_writes_and_shows_them_later(new_cluster):
    cluster = new_cluster(*TWO_SITES)
    with cluster.connect("arden") as session:
        session.put_many({"log": b"one,", "doomed": b""})
    restart_apart(cluster, "arden")
    session, large = cluster.connect("arden"), noise(1 << 20)
    session.put("large", large)
    session.append("log", b"two")
    session.delete("doomed")
    with pytest.raises(plait.UnavailableError):
        cluster.connect("arden", timeout=BRIEFLY).rename("log", "renamed")
    cluster.dev("heal")
    session.flush(PATIENCE)
    brisk = cluster.connect("brisk", after=session.token())
    shown = brisk.get_many(["large", "log", "doomed"])
    # The session has read nothing, so its token does not name the first put.
    assert shown in ([large, b"two", None], [large, b"one,two", None])
    assert session.get("log") == b"one,two"
    brisk.wait_for(session.token(), PATIENCE)
    assert brisk.get_many(["large", "log", "doomed"]) == [large, b"one,two", None]


def test_commands_and_fsspec_change_nothing_at_a_waiting_site(new_cluster, tmp_path):
    """They follow links and keep directories, so they must look first."""
    cluster = new_cluster(*TWO_SITES)
    with cluster.connect("arden") as session:
        session.put_many(files := {"log": b"one,", "dir/kept": b"kept"})
    restart_apart(cluster, "arden")
    (tmp_path / "f").write_bytes(b"copied")
    commands = [
        ["put", "-", "test/new"],
        ["append", "-", "test/log"],
        ["rm", "test/log"],
        ["rm", "-r", "test/dir"],
        ["cp", tmp_path / "f", "plait://test/copy"],
        ["cp", "-r", tmp_path, "plait://test/dir"],
    ]
    fs = fsspec.filesystem("plait", config=cluster.config("arden"), timeout=BRIEFLY)
    calls = [
        fs.exists,
        fs.find,
        fs.rm,
        fs.touch,
        lambda it: fs.open(it, "a"),
        lambda it: fs.mv(it, "test/new"),
    ]

    def run(command):
        assert b"unavailable" in cluster.run("arden", *command, "--timeout=1", input=b"two", code=1).stderr

    def call(method):
        with pytest.raises(plait.UnavailableError):
            method("test/log")

    with ThreadPoolExecutor(12) as pool:
        list(itertools.chain(pool.map(run, commands), pool.map(call, calls)))
    cluster.dev("heal")
    session = cluster.connect("arden")
    session.wait_for(session.site_token(PATIENCE), PATIENCE)
    assert {it.path: session.get(it.path) for it in session.list(recursive=True)} == files


def test_an_operators_word_holds_for_one_start(new_cluster):
    cluster = new_cluster(*TWO_SITES)
    with cluster.connect("arden") as session:
        session.put("f", b"data")
    for _ in range(2):
        restart_apart(cluster, "arden")
        with pytest.raises(plait.UnavailableError):
            cluster.connect("arden", timeout=BRIEFLY).get("f")
        cluster.admin("vouch", "arden")
        assert cluster.connect("arden").get("f") == b"data"
    assert b"no site" in cluster.admin("vouch", "nowhere", code=1).stderr


def test_two_waiting_sites_tell_each_other_with_a_node_and_the_third_site_dead(new_cluster):
    cluster = new_cluster("--rtt=20")
    with cluster.connect("arden") as session:
        session.put("f", b"data")
        session.flush(PATIENCE)
    eventually(lambda: cluster.status("arden")["caught_up"], "the sites to be level")
    cluster.kill(*cluster.nodes())
    start(cluster, *cluster.nodes("arden")[1:], *cluster.nodes("brisk"))
    session = cluster.connect("arden")
    session.put("g", session.get("f"))
    session.flush(PATIENCE)


def test_what_a_revoked_user_writes_at_a_restored_site_never_shows(new_cluster):
    cluster = new_cluster(*TWO_SITES)
    cluster.plait("credential", cluster.dir, "brisk", "kim", "--write", "test")
    with cluster.connect("brisk") as session:
        session.put("f", b"good")
    back_up(cluster, *cluster.nodes("brisk"))
    cluster.admin("revoke", "kim")
    cluster.dev("partition", "brisk")
    restore(cluster, *cluster.nodes("brisk"))
    waits(cluster, "brisk")
    kim, honest = cluster.connect("brisk.kim"), cluster.connect("brisk")
    kim.put("f", b"revoked")
    honest.put("g", b"allowed")
    with pytest.raises(plait.UnavailableError):
        cluster.connect("brisk.kim", timeout=BRIEFLY).get("f")
    cluster.dev("heal")
    with pytest.raises(plait.Error, match="revoked"):
        kim.flush(PATIENCE)
    honest.flush(PATIENCE)
    for site in ("arden", "brisk"):
        (log,) = eventually(lambda site=site: cluster.status(site)["unshown"], f"{site} to list the log")
        assert log["principal"] == "kim"
        assert cluster.connect(site, after=honest.token()).get_many(["f", "g"]) == [b"good", b"allowed"]
    assert b"kim" in cluster.run("brisk", "status").stdout
    eventually(lambda: cluster.status("brisk")["caught_up"], "the rest to be level")


def test_a_write_wins_over_one_that_was_published_before_it_whatever_the_clocks(new_cluster):
    found = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
    if not found:
        pytest.skip("needs libfaketime")
    cluster = new_cluster(*TWO_SITES)
    cluster.kill(*cluster.nodes("arden"))
    fast = {"LD_PRELOAD": found[0], "FAKETIME": "+1h", "FAKETIME_DONT_FAKE_MONOTONIC": "1"}
    start(cluster, *cluster.nodes("arden"), env={**os.environ, **fast})
    writer = cluster.connect("brisk")
    with cluster.connect("arden") as session:
        session.put("ahead", b"")
        token = session.token()
    with contextlib.closing(cluster.connect("brisk", after=token)) as session:
        session.put_many({"replaced": b"first", "deleted": b"first"})
    time.sleep(1)
    writer.put("replaced", b"second")
    writer.delete("deleted")
    assert writer.get_many(["replaced", "deleted"]) == [b"second", None]
