"""A machine that has rebooted may be on a snapshot of its volume. Any other can prove that it is not."""

import contextlib
import shutil
import subprocess
from pathlib import Path

import plait
import pytest
from harness import BINARY, PATIENCE, SITES, eventually
from wiretap import on_disk

# For calls that must fail. A lone site gives its absent nodes 3 s.
BRIEFLY = 6.0


def start(cluster, *nodes):
    for node in nodes:
        cluster.dev("start", node)


def switch_off(cluster, *nodes):
    """Ends the nodes, and takes from the machine's memory what a reboot would."""
    cluster.kill(*nodes)
    for node in nodes:
        words = (cluster.dir / node / "data" / "identity").read_text().split()
        name, (site, number) = words[words.index("cluster") + 1], words[words.index("node") + 1].split(".")
        for proof in Path("/dev/shm").glob(f"plait-{name}-{site}-{number}*"):
            proof.unlink()


def take_snapshots(cluster, *nodes):
    cluster.kill(*nodes)
    for node in nodes:
        # Without these marks it does not count as a copy.
        unmarked = shutil.ignore_patterns("pid", "log", "*.sock", "original*")
        shutil.copytree(cluster.dir / node, cluster.dir / "snapshots" / node, ignore=unmarked)
    cluster.dev("up")


def roll_back(cluster, *nodes):
    """No machine reboots for that."""
    cluster.destroy(*nodes)
    for node in nodes:
        shutil.copytree(cluster.dir / "snapshots" / node, cluster.dir / node, dirs_exist_ok=True)


def test_a_rolled_back_node_and_one_that_lagged_deny_no_file_of_a_dead_one(new_cluster):
    cluster = new_cluster("--sites=arden")
    rolled_back, dead, lagging = cluster.nodes("arden")
    take_snapshots(cluster, rolled_back)
    cluster.kill(lagging)
    cluster.admin("vouch", "arden")
    with cluster.connect("arden") as session:
        session.put("f", b"published")
    cluster.kill(dead)
    roll_back(cluster, rolled_back)
    start(cluster, lagging, rolled_back)
    for _ in range(2):
        with pytest.raises(plait.UnavailableError):
            cluster.connect("arden", timeout=BRIEFLY).exists("f")
        cluster.kill(rolled_back)
        start(cluster, rolled_back)
    start(cluster, dead)
    assert cluster.connect("arden").get("f") == b"published"


def test_a_restart_beside_a_dead_node_of_three_needs_nothing_and_a_reboot_a_vouch(new_cluster):
    cluster = new_cluster("--sites=arden,brisk", "--rtt=20")
    restarted, dead, _ = cluster.nodes("arden")
    cluster.run("arden", "put", "-", "test/f", input=b"data")
    eventually(lambda: not any(it["in_doubt"] for it in cluster.status("arden")["nodes"]))
    cluster.kill(dead)
    eventually(lambda: cluster.status("arden")["excluded"] == [dead])
    cluster.kill(restarted)
    start(cluster, restarted)
    cluster.run("arden", "flush", "test")

    switch_off(cluster, restarted)
    start(cluster, restarted)
    cluster.connect("arden").put("plain", b"acknowledged")
    eventually(lambda: cluster.status("arden")["waiting"] == "for_nodes")
    cluster.admin("vouch", "arden")
    cluster.run("arden", "flush", "test")
    assert cluster.connect("brisk").get("plain") == b"acknowledged"


@pytest.mark.parametrize("sites", ["arden", "arden,brisk"])
def test_a_power_cut_needs_no_operator_even_beside_a_dead_node(new_cluster, sites):
    cluster = new_cluster(f"--sites={sites}", "--rtt=20")
    dead, *others = cluster.nodes("arden")
    cluster.run("arden", "put", "-", "test/f", input=b"data")
    switch_off(cluster, dead, *others)
    start(cluster, dead, *others)
    cluster.run("arden", "token", "test")
    eventually(lambda: not any(it["in_doubt"] for it in cluster.status("arden")["nodes"]))

    cluster.kill(dead)
    eventually(lambda: cluster.status("arden")["excluded"] == [dead])
    switch_off(cluster, *others)
    start(cluster, *others)
    cluster.run("arden", "token", "test")
    assert cluster.connect("arden").get("f") == b"data"


def test_a_site_writes_after_a_power_cut_in_a_partition(new_cluster):
    cluster = new_cluster("--sites=arden,brisk", "--rtt=20")
    cluster.dev("partition", "arden")
    switch_off(cluster, *cluster.nodes("arden"))
    start(cluster, *cluster.nodes("arden"))
    (session := cluster.connect("arden")).put("f", b"data")
    cluster.dev("heal")
    session.flush(PATIENCE)
    assert cluster.connect("brisk", after=session.token()).get("f") == b"data"


def test_two_sites_rolled_back_to_before_a_placement_exchange_none_of_it(new_cluster):
    cluster = new_cluster("--rtt=10")
    nodes = [node for site in SITES if site != "brisk" for node in cluster.nodes(site)]
    take_snapshots(cluster, *nodes)
    cluster.admin("place", "genomes", "--sites=arden,brisk")
    cluster.kill(*cluster.nodes("brisk"))
    roll_back(cluster, *nodes)
    start(cluster, *nodes)
    (session := cluster.connect("arden", "genomes")).put("SECRET", b"SECRET")
    with contextlib.suppress(plait.FlushError):
        session.flush(BRIEFLY * 2)
    assert not on_disk(cluster, "corvel", b"SECRET")


def test_removed_nodes_that_start_from_snapshots_acknowledge_no_write(new_cluster, tmp_path):
    cluster = new_cluster("--sites=arden,brisk", "--rtt=10")
    removed = cluster.nodes("arden")[:2]
    old_file = shutil.copy(cluster.config("arden"), tmp_path)
    take_snapshots(cluster, *removed)
    cluster.dev("add", "arden", "--nodes=2")
    cluster.admin("apply")
    for node in removed:
        cluster.admin("drain", node, "--wait")
        cluster.admin("remove", node, "--yes")
    cluster.down()
    with contextlib.ExitStack() as stack:
        for node in removed:
            command = [BINARY, "node", "--config", cluster.dir / "snapshots" / node / "node.toml"]
            process = stack.enter_context(subprocess.Popen(command, stderr=subprocess.DEVNULL))
            stack.callback(process.kill)
        session = plait.connect(old_file, "test", timeout=BRIEFLY * 2)
        stack.callback(session.abort)
        with pytest.raises(plait.UnavailableError, match="may have been removed"):
            session.put("f", b"would never show")
