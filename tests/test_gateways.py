"""Sites whose only way out is through their gateways."""

import contextlib
import itertools
import signal
import subprocess
import threading

import pytest
from harness import BINARY, PATIENCE, SITES, Load, eventually, noise
from networks import PORT, is_possible, networks

needs_namespaces = pytest.mark.skipif(not is_possible(), reason="needs ip, and user namespaces")
WAIT = f"--timeout={PATIENCE}"


def exchange(net, name):
    """Each site flushes a file, and each other site reads it."""
    for site in net.sites:
        path, data = f"test/{name}/{site}", noise(600_000, name + site)
        token = net.plait(site, "put", "-", path, "--flush", "--token", WAIT, input=data).stdout.strip()
        for other in set(net.sites) - {site}:
            assert net.plait(other, "cat", path, "--after", token, WAIT).stdout == data
            net.plait(site, "put", "-", f"{path}-{other}", input=b"no token")
            net.plait(other, "catch-up", "test", "--from", site, WAIT)
            assert net.plait(other, "cat", f"{path}-{other}").stdout == b"no token"


@contextlib.contextmanager
def appending(net):
    """Each site appends to a file throughout. Afterwards every site must have every line."""
    pipes, stop, lines = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}, threading.Event(), []
    writers = {}
    for site in net.sites:
        machine, command = net.client(site)
        writers[site] = machine.spawn(
            *command, "append", "-", f"test/{site}", "--flush", "--token", WAIT, **pipes
        )

    def feed():
        while not stop.wait(0.02):
            lines.append(noise(1000, len(lines)).hex().encode() + b"\n")
            for writer in writers.values():
                writer.stdin.write(lines[-1])
                writer.stdin.flush()

    (feeder := threading.Thread(target=feed)).start()
    try:
        yield
    finally:
        stop.set()
        feeder.join()
    for site, writer in writers.items():
        token = writer.communicate(timeout=2 * PATIENCE)[0].strip()
        assert writer.returncode == 0
        for reader in net.sites:
            assert net.plait(reader, "cat", f"test/{site}", "--after", token, WAIT).stdout == b"".join(lines)


def can_dial(net, node, address):
    script = f"exec 3<>/dev/tcp/{address}/{PORT}"
    return net.machines[node].run("bash", "-c", script, check=False).returncode == 0


@needs_namespaces
def test_gateways_carry_everything_and_any_one_may_fail_under_load(tmp_path):
    with networks(BINARY, tmp_path / "cluster", arden=2, brisk=2) as net:
        net.join_sites()
        net.start()
        exchange(net, "calm")
        for here, there in itertools.product(net.nodes("arden"), net.nodes("brisk")):
            assert not can_dial(net, here, net.home_address(there))
            if there in net.gateways:
                assert can_dial(net, here, net.wan_address(there)) == (here in net.gateways)

        with appending(net):
            net.processes["arden-0"].kill()
            exchange(net, "killed")
            net.start("arden-0")
            net.processes["brisk-1"].send_signal(signal.SIGSTOP)
            exchange(net, "paused")
            net.processes["brisk-1"].send_signal(signal.SIGCONT)
            net.unplug("arden-1")
            # Sessions pick their home nodes at random, and this one's lanes now need the other gateway.
            for attempt in range(3):
                exchange(net, f"unplugged{attempt}")

        net.unplug("arden-0")
        failed = net.plait(
            "arden", "put", "-", "test/stranded", "--flush", "--timeout=2", input=b"x", check=False
        )
        assert failed.returncode != 0


@needs_namespaces
def test_a_site_that_cannot_be_dialled_opens_the_connections_for_both_ways(tmp_path):
    with networks(BINARY, tmp_path / "cluster", arden=2, brisk=1) as net:
        net.join_sites()
        net.add_to_topology('name = "arden"', "outbound_only = true")
        net.forbid_dialling("arden")
        net.start()
        exchange(net, "calm")
        assert can_dial(net, "arden-0", net.wan_address("brisk-0"))
        assert not can_dial(net, "brisk-0", net.wan_address("arden-0"))
        with appending(net):
            net.processes["arden-0"].kill()
            exchange(net, "killed")

        # The operator reaches only Arden, which passes the change on.
        log = net.dir / "brisk-2/log"
        assert "learned a newer topology" not in log.read_text()
        net.plait("arden", "admin", "cap", net.dir, "arden", "brisk", "100")
        eventually(lambda: "learned a newer topology" in log.read_text(), "Brisk to hear of the change")


def test_gateways_can_be_named_changed_and_dropped_under_load(new_cluster):
    cluster = new_cluster("--node-links", "--rtt=10", "--gateways=2")
    with Load(cluster) as load:
        assert b"no gateways" in cluster.admin("gateways", "corvel").stdout
        assert b"has no node" in cluster.admin("gateways", "arden", "brisk-0", code=1).stderr
        for gateway in "arden-0", "arden-2":
            assert f"{gateway} at" in cluster.admin("gateways", "arden", gateway).stdout.decode()
            for node, site in itertools.product(set(cluster.nodes("arden")) - {gateway}, SITES[1:]):
                cluster.dev("partition", node, site)
            for session in load.sessions:
                session.flush(PATIENCE)
            cluster.dev("heal")
        assert b"needs a gateway" in cluster.admin("remove", "arden-2", "--force", "--yes", code=1).stderr
    for site in SITES:
        load.verify(cluster.connect(site, "load"))
