"""Metrics, the health check, the live status and the log."""

import json
import math
import os
import re
import socket
import ssl
import subprocess
import tomllib
from http.client import HTTPSConnection
from pathlib import Path

import pytest
from deployments import Deployment, loopback_network
from harness import BINARY, PATIENCE, eventually, noise, run
from prometheus_client.openmetrics.parser import text_string_to_metric_families

ROOT = Path(__file__).parents[1]


def parse(page):
    """Each sample under its name without `plait_`, and the values of its labels."""
    samples = (sample for family in text_string_to_metric_families(page) for sample in family.samples)
    return {" ".join([it.name.removeprefix("plait_"), *it.labels.values()]): it.value for it in samples}


def metrics(cluster, site, *node):
    return parse(cluster.run(site, "metrics", *node).stdout.decode())


def site_metrics(cluster, site, holds):
    """The cutter's, once `holds` is true of them."""

    def check():
        found = metrics(cluster, site)
        return "site_caught_up" in found and holds(found) and found

    return eventually(check, "the site's metrics")


def health(cluster, site, *options, code=0):
    """What it says. With `code` 0, it has time to come to that."""
    wait = [] if code else ["--wait", str(PATIENCE)]
    done = cluster.run(site, "health", "--timeout", str(PATIENCE), *wait, *options, code=code)
    return (done.stderr if code else done.stdout).decode()


def address(cluster, node):
    return tomllib.loads((cluster.dir / node / "node.toml").read_text())["bind"]


def scrape(cluster, node, pem, path="/metrics"):
    """As Prometheus does it, with one file for the key, the certificate and the authority."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.load_verify_locations(cluster.dir / "prometheus/plait.pem")
    context.set_alpn_protocols(["h2", "http/1.1"])
    if pem:
        context.load_cert_chain(pem)
    host, port = address(cluster, node).split(":")
    connection = HTTPSConnection(host, context=context)
    tcp = socket.create_connection((host, port), PATIENCE)
    with context.wrap_socket(tcp, server_hostname="arden-site.plait.invalid") as connection.sock:
        connection.request("GET", path)
        response = connection.getresponse()
        return response.status, response.read().decode()


def test_metrics_count_what_clients_do_and_name_none_of_it(new_cluster):
    cluster = new_cluster("--sites", "arden,brisk", "--nodes", "2", "--rtt", "0")
    session = cluster.connect("arden", "private-cohort")
    session.put_many((f"patient-{number}", noise(1000, number)) for number in range(50))
    session.flush(PATIENCE)
    assert session.get("patient-7") == noise(1000, 7)
    run("credential", cluster.dir, "arden", "outsider", "--read", "other")
    run("--config", cluster.dir / "arden.outsider.toml", "ls", "private-cohort", code=1)

    pages = [cluster.run("arden", "metrics", node).stdout.decode() for node in cluster.nodes("arden")]
    assert not re.search("cohort|patient|outsider", "".join(pages))
    # A session that changes its node sends some calls again.
    least = {"writes_total": 50, "ack_seconds_count": 50, "written_bytes_total": 50_000, "sessions": 1}
    least |= {"read_bytes_total": 1000, "synced_bytes_total": 100_000, "wan_sent_bytes_total brisk": 50_000}
    least |= {"reads_total": 1, "syncs_total": 2, "refusals_total denied": 1, "disk_free_bytes": 1}
    totals = {name: sum(parse(page)[name] for page in pages) for name in least}
    assert all(totals[name] >= least[name] for name in least), totals
    assert totals["written_bytes_total"] == 1000 * totals["writes_total"]


def test_a_scrape_needs_credentials_in_force_and_those_open_no_container(new_cluster):
    cluster = new_cluster("--sites", "arden", "--nodes", "2")
    config = Path(run("prometheus", cluster.dir).stdout.decode().strip()).read_text()
    assert all(address(cluster, node) in config for node in cluster.nodes())
    pem = cluster.dir / "prometheus/plait.pem"
    assert pem.stat().st_mode & 0o077 == 0
    status, page = scrape(cluster, "arden-0", pem)
    assert status == 200 and parse(page)["topology_version"] == 1
    assert scrape(cluster, "arden-0", pem, "/other")[0] == 404
    with pytest.raises(OSError):
        scrape(cluster, "arden-0", None)

    client = cluster.dir / "scraper.toml"
    client.write_text(
        f"site = 'arden'\nnodes = ['{address(cluster, 'arden-0')}']\ncredentials = '''{pem.read_text()}'''"
    )
    run("--config", client, "health", "--wait", str(PATIENCE))
    assert b"access denied" in run("--config", client, "ls", "test", code=1).stderr

    cluster.admin("revoke", "prometheus")
    status, page = eventually(
        lambda: (it := scrape(cluster, "arden-0", pem))[0] != 200 and it, "the revocation"
    )
    assert status == 403 and "revoked" in page and "plait_" not in page


def test_a_partition_never_looks_caught_up(new_cluster):
    cluster = new_cluster("--nodes", "2", "--rtt", "0")
    site_metrics(cluster, "corvel", lambda it: it["site_caught_up"] and it["link_lag_bytes arden"] == 0)
    cluster.dev("partition", "arden", "corvel")
    cluster.dev("partition", "brisk", "corvel")
    cluster.run("corvel", "put", "-", "test/unflushed", input=noise(5000))
    found = site_metrics(cluster, "corvel", lambda it: not it["link_up arden"] and it["site_unflushed_bytes"])
    assert found["site_caught_up"] == 0 and found["site_unflushed_bytes"] >= 5000
    assert found["link_lag_seconds arden"] >= 2 and "link_lag_bytes arden" not in found
    assert re.search(r"arden .* unknown", cluster.run("corvel", "status").stdout.decode())
    assert "not heard: arden" in health(cluster, "corvel")
    assert "not heard: arden" in health(cluster, "corvel", "--strict", code=1)
    assert "lag behind arden" in health(cluster, "corvel", "--max-lag", "1", code=1)

    cluster.kill(*cluster.nodes("corvel"))
    cluster.dev("up")
    found = site_metrics(cluster, "corvel", lambda it: True)
    assert found["link_lag_seconds arden"] == math.inf and found["site_caught_up"] == 0
    assert (found["site_waiting"], found["site_publishing"]) == (1, 0)
    cluster.dev("heal")
    site_metrics(cluster, "corvel", lambda it: it["site_caught_up"] and it["site_unflushed_bytes"] == 0)
    health(cluster, "corvel", "--strict", "--max-lag", "30")


def test_health_metrics_and_the_live_status_follow_a_site_down_and_up(new_cluster):
    cluster = new_cluster("--sites", "arden")
    assert "no node" in health(cluster, "arden", "--node", "arden-9", code=1)
    with cluster.spawn("arden", "status", "--watch") as watch:

        def shows(pattern):
            eventually(lambda: re.search(pattern, watch.stdout.readline()), pattern)

        shows(rb"3 of 3 up")
        cluster.kill("arden-2")
        shows(rb"arden-2 .* DOWN")
        assert re.search("warnings: down: .*arden-2", health(cluster, "arden"))
        assert "arden-2 is down" in health(cluster, "arden", "--node", "arden-2", code=1)

        cluster.kill("arden-1")
        shows(rb"NO ANSWER|NOT PUBLISHING")

        def is_alone():
            found = metrics(cluster, "arden", address(cluster, "arden-0"))
            return not found["quorate"] and not found.get("site_publishing") and found

        assert "site_caught_up" not in eventually(is_alone, "the last node to notice")
        assert b"unhealthy" in cluster.run("arden", "health", "--timeout", "1", code=1).stderr
        cluster.dev("up")
        shows(rb"3 of 3 up")
    health(cluster, "arden", "--strict", "--node", "arden-2")


def test_the_rules_and_the_docs_name_metrics_that_exist(cluster, arden):
    arden.put("file", b"data")
    found = site_metrics(cluster, "arden", lambda it: it["link_up brisk"])
    # The floor has no age until the retention window has passed.
    names = {name.split()[0] for name in found} | {"floor_age_seconds"}
    rules = (ROOT / "examples/prometheus/plait.rules.yml").read_text()
    assert set(re.findall(r"\bplait_(\w+)", rules)) <= names
    documented = set(re.findall(r"`plait_(\w+)", (ROOT / "docs/monitoring.md").read_text()))
    assert documented == {re.sub("^((ack|stage)_seconds).*", r"\1", name) for name in names}


def test_a_node_logs_json_and_tells_systemd_how_it_is(tmp_path, monkeypatch):
    network = loopback_network()
    # A socket's path has to be short.
    monkeypatch.chdir(tmp_path)
    with (
        Deployment(tmp_path / "a\nb") as deployment,
        socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as systemd,
    ):
        deployment.plait("init", deployment.dir, "--site", f"arden={network}1,{network}2")
        systemd.bind("notify")
        systemd.settimeout(PATIENCE)
        env = {**os.environ, "PLAIT_LOG_FORMAT": "json", "NOTIFY_SOCKET": "notify"}
        deployment.start("arden-0", env=env)
        assert systemd.recv(100).split() == [b"READY=1"]
        socket.create_connection((f"{network}1", 7400)).close()

        command = [BINARY, "node", "--log-format", "json", "--config", deployment.dir / "arden-0/node.toml"]
        second = subprocess.run(command, capture_output=True)
        (failure,) = map(json.loads, second.stderr.splitlines())
        assert second.returncode == 1 and failure["level"] == "ERROR"

        deployment.stop("arden-0")
        assert systemd.recv(100).split() == [b"STOPPING=1"]
        events = {
            event["message"]: event for event in map(json.loads, deployment.log("arden-0").splitlines())
        }
        assert events["serving"]["node"] == "arden-0"


def test_a_restarted_node_of_two_stops_counting_as_just_started(new_cluster):
    cluster = new_cluster("--sites", "arden", "--nodes", "2")
    [other] = set(cluster.nodes("arden")) - {cluster.status("arden")["cutter"]}
    cluster.kill(other)
    cluster.dev("start", other)
    health(cluster, "arden", "--strict")
