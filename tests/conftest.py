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
