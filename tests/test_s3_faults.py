"""S3 clients while a node dies and sites are cut off."""

import io
import itertools
import threading
from concurrent.futures import ThreadPoolExecutor

from harness import eventually, noise
from s3 import MIB, Bucket, Site, etag


def test_requests_go_on_through_a_partition_and_a_nodes_death(new_cluster):
    cluster = new_cluster("--s3", "--sites=arden,brisk")
    arden, brisk = Site.of(cluster, "arden"), Site.of(cluster, "brisk")
    one, other = (Bucket(arden.client(endpoint), "runs") for endpoint in (0, 1))
    one.create_bucket()
    written, stop = {}, threading.Event()

    def work(name, size):
        for number in itertools.takewhile(lambda _: not stop.is_set(), itertools.count()):
            key, data = f"{name}/{number % 20}", noise(size, f"{name}{number}")
            one.put(key, data)
            assert etag(other.get(key)) == etag(data)
            written[key] = etag(data)

    with ThreadPoolExecutor(6) as pool:
        workers = [pool.submit(work, name, 1000 if name else 600_000) for name in range(6)]
        try:
            eventually(lambda: len(written) > 12, "the load to begin")
            cluster.dev("partition", "arden")
            cluster.kill("arden-0")
            one.client.upload_fileobj(io.BytesIO(noise(9 * MIB)), "runs", "large")
        finally:
            stop.set()
        for worker in workers:
            worker.result()
    other.put("done", IfNoneMatch="*")
    assert brisk.send("GET", "/runs/done")[0] == 404
    cluster.dev("heal")
    eventually(lambda: brisk.send("GET", "/runs/done")[0] == 200, "the marker to arrive")
    there, written["large"] = Bucket(brisk.client(1), "runs"), etag(noise(9 * MIB))
    assert {key: etag(there.get(key)) for key in written} == written


def test_no_site_shows_a_put_without_what_its_client_had_read_in_another_bucket(new_cluster):
    # The input takes a second from Arden to Corvel, and the output overtakes it through Brisk.
    cluster = new_cluster("--s3", "--rtt=2")
    arden, brisk, corvel = (Site.of(cluster, site) for site in ("arden", "brisk", "corvel"))
    inputs, outputs = Bucket(arden.client(), "inputs"), Bucket(brisk.client(1), "outputs")
    inputs.create_bucket()
    outputs.create_bucket()
    cluster.dev("up", "--rtt=2,2000,2")
    inputs.put("a")
    eventually(lambda: brisk.send("GET", "/inputs/a")[0] == 200, "the input to arrive")
    outputs.put("b")
    eventually(lambda: corvel.send("GET", "/outputs/b")[0] == 200, "the output to arrive")
    assert corvel.send("GET", "/inputs/a")[0] == 200


def test_a_flushed_put_outlasts_its_site(new_cluster):
    cluster = new_cluster("--s3", "--sites=arden,brisk", "--rtt=400")
    arden, brisk = Site.of(cluster, "arden"), Site.of(cluster, "brisk")
    assert arden.send("PUT", "/runs")[0] == 200
    assert arden.send("PUT", "/runs/k", b"data", {"x-plait-flush": "true"})[0] == 200
    cluster.destroy(*cluster.nodes("arden"))
    eventually(lambda: brisk.send("GET", "/runs/k") == (200, b"data"), "the object to show")
