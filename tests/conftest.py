"""Fixtures. `./test.sh python` builds the binary and the module that they use."""

import contextlib
import gc
import os
import shutil
import uuid

import plait
import pytest

pytest.register_assert_rewrite("harness", "mounts")

from harness import BINARY, Cluster, run  # noqa: E402
from mounts import mounted, mounted_blind  # noqa: E402

pytest_plugins = ["pool"]
os.environ.pop("PLAIT_CONFIG", None)


def pytest_sessionfinish():
    """Tests drop files on purpose, which would fail the process at its exit."""
    gc.collect()
    plait._native.settle(None)


@pytest.fixture(scope="session")
def binary():
    return BINARY


@contextlib.contextmanager
def running(folder, *options):
    """The nodes' logs stay afterwards, and their data does not."""
    try:
        yield (cluster := Cluster(folder, *options))
        cluster.end_sessions()
    finally:
        run("dev", "down", folder)
        for data in folder.glob("*/data"):
            shutil.rmtree(data)


@pytest.fixture(scope="session")
def shared_cluster(tmp_path_factory):
    with running(tmp_path_factory.mktemp("shared")) as cluster:
        yield cluster


@pytest.fixture
def cluster(shared_cluster):
    """The default three-site cluster. Tests share it, so none may harm it."""
    yield shared_cluster
    shared_cluster.end_sessions()


@pytest.fixture
def new_cluster(tmp_path_factory):
    """Starts a cluster that the test may harm, with the given options of `plait dev up`."""
    with contextlib.ExitStack() as stack:
        yield lambda *options: stack.enter_context(running(tmp_path_factory.mktemp("own"), *options))


@pytest.fixture
def container():
    """A name that no other test uses."""
    return f"c{uuid.uuid4().hex[:12]}"


@pytest.fixture
def arden(cluster, container):
    """A session on `container`, as are `brisk` and `corvel`."""
    return cluster.connect("arden", container)


@pytest.fixture
def brisk(cluster, container):
    return cluster.connect("brisk", container)


@pytest.fixture
def corvel(cluster, container):
    return cluster.connect("corvel", container)


@pytest.fixture
def mount(cluster, container, tmp_path_factory):
    """Mounts `container` at a site, with the given options of `plait mount`, and returns the directory."""
    with contextlib.ExitStack() as stack:
        yield lambda site="arden", *options: stack.enter_context(
            mounted(cluster, site, container, tmp_path_factory.mktemp("mount"), *options)
        )


@pytest.fixture
def blind_mount(cluster, container, tmp_path):
    """A mount at Arden that can trace no caller."""
    with mounted_blind(cluster, "arden", container, tmp_path / "blind") as top:
        yield top


@pytest.fixture(scope="session")
def s3_cluster(tmp_path_factory):
    """One site with S3 endpoints. Tests share it, so none may harm it."""
    with running(tmp_path_factory.mktemp("s3"), "--sites=arden", "--s3") as cluster:
        yield cluster


@pytest.fixture(scope="session")
def s3_site(s3_cluster):
    from s3 import Site  # Not every environment that runs some of the tests has boto3.

    return Site.of(s3_cluster, "arden")


@pytest.fixture
def buckets(s3_site, container):
    """A new bucket named `container`, through each of the site's two endpoints."""
    from s3 import Bucket

    both = [Bucket(s3_site.client(endpoint), container) for endpoint in (0, 1)]
    both[1].create_bucket()
    return both


@pytest.fixture
def bucket(buckets):
    return buckets[0]
