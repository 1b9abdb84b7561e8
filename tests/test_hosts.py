"""Machines with slow name servers, only IPv6, few descriptors or no BBR."""

import contextlib
import resource
import socket

import plait
import pytest
from deployments import Deployment
from harness import PATIENCE, eventually, noise, run
from preload import failing_on

# Names that end in ".test" have one address, and each look-up of one is slow while the trigger exists.
LOOK_UPS = b"""
int getaddrinfo(const char *name, const char *port, const struct addrinfo *hints, struct addrinfo **found) {
    typeof(getaddrinfo) *real = dlsym(RTLD_NEXT, "getaddrinfo");
    if (!name || !strstr(name, ".test")) return real(name, port, hints, found);
    if (TRIGGERED) sleep(5);
    return real("%s", port, hints, found);
}
"""
NO_BBR = b"""
int setsockopt(int fd, int level, int option, const void *value, socklen_t len) {
    int fails = TRIGGERED && level == IPPROTO_TCP && option == TCP_CONGESTION && !memcmp(value, "bbr", 3);
    return fails ? (errno = EPERM, -1) : syscall(SYS_setsockopt, fd, level, option, value, len);
}
"""
NODES = ["arden-0", "arden-1"]


def has_ipv6():
    with contextlib.suppress(OSError), socket.create_server(("::1", 0), family=socket.AF_INET6):
        return True
    return False


def named_site(folder):
    """A site of two nodes on host names, with ports that are free."""
    with socket.create_server(("", 0)) as first, socket.create_server(("", 0)) as second:
        ports = first.getsockname()[1], second.getsockname()[1]
    run("init", folder, "--site", "arden=a0.test:{},a1.test:{}".format(*ports))
    return Deployment(folder)


@pytest.mark.parametrize(("address", "slow"), [("127.0.0.1", True), ("::1", False)])
def test_a_site_on_host_names_serves(tmp_path, address, slow):
    if address == "::1" and not has_ipv6():
        pytest.skip("this machine has no IPv6")
    if slow:
        (tmp_path / "slow").touch()
    with failing_on(tmp_path / "slow", LOOK_UPS % address.encode()), named_site(tmp_path / "d") as site:
        site.start(*NODES)
        site.run("arden", "health", "--strict", "--wait", f"{PATIENCE:.0f}s")
        site.run("arden", "put", "-", "test/f", input=b"data")
        assert site.text("arden", "cat", "test/f") == "data"


def test_idle_sessions_do_not_take_the_descriptors_of_one_that_writes(new_cluster):
    cluster = new_cluster("--sites=arden", "--nodes=2")
    cluster.dev("down")
    run("dev", "up", cluster.dir, preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_NOFILE, (200, 200)))
    writer = cluster.connect("arden")
    writer.put("first", b"")
    with pytest.raises(plait.UnavailableError):
        for _ in range(400):
            cluster.connect("arden", timeout=3)
    files = {f"f{number}": noise(2 << 20, number) for number in range(12)}
    for path, data in files.items():
        writer.put(path, data)
    assert writer.get_many(files) == list(files.values())
    assert "limit on open files" in (cluster.dir / "arden-0/log").read_text()


def test_a_node_that_may_not_use_bbr_says_so_once(new_cluster, tmp_path):
    (trigger := tmp_path / "denied").touch()
    with failing_on(trigger, NO_BBR):
        cluster = new_cluster("--sites=arden,brisk", "--nodes=2")
    log = cluster.dir / "arden-0/log"
    eventually(lambda: "tcp_allowed_congestion_control" in log.read_text(), "the warning")
    (session := cluster.connect("arden")).put("f", b"data")
    session.flush()
    assert log.read_text().count("cannot use BBR") == 1


def test_strict_health_fails_as_soon_as_a_node_has_stopped(new_cluster):
    cluster = new_cluster("--sites=arden")
    for node in cluster.nodes():
        cluster.run("arden", "health", "--strict", "--wait", f"{PATIENCE:.0f}s")
        cluster.dev("stop", node)
        cluster.run("arden", "health", "--strict", code=1)
        cluster.dev("start", node)
