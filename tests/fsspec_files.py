"""Fixtures and helpers for the tests of fsspec and of Python's open files."""

import io
from concurrent.futures import ThreadPoolExecutor

import fsspec
import pytest

OLD = b"the old contents"
DROPPED = "dropped without close"

needs_pandas = pytest.mark.skipif(
    tuple(map(int, fsspec.__version__.split(".")[:2])) < (2025, 7), reason="pandas refuses this fsspec"
)


@pytest.fixture
def fs(cluster, monkeypatch):
    monkeypatch.setenv("PLAIT_CONFIG", str(cluster.config("arden")))
    return fsspec.filesystem("plait", skip_instance_cache=True)


@pytest.fixture
def name(fs, container):
    fs.pipe(name := f"{container}/f", OLD)
    return name


def contents(fs, top):
    return {path.removeprefix(f"{top}/"): fs.cat_file(path) for path in fs.find(top)}


def fill(fs, top, *names):
    fs.pipe({f"{top}/{name}": name.encode() for name in names})
    return contents(fs, top)


OPENERS = {
    "binary": lambda fs, name: fs.open(name, "wb"),
    "text": lambda fs, name: fs.open(name, "w"),
    "gzip": lambda fs, name: fs.open(name, "wb", compression="gzip"),
    "gzip text": lambda fs, name: fs.open(name, "w", compression="gzip"),
    "bz2": lambda fs, name: fs.open(name, "wb", compression="bz2"),
    "zip": lambda fs, name: fs.open(name, "wb", compression="zip"),
    "url": lambda fs, name: fsspec.open(f"plait://{name}", "wb"),
    "url gzip text": lambda fs, name: fsspec.open(f"plait://{name}", "w", compression="gzip"),
    "url opened gzip": lambda fs, name: fsspec.open(f"plait://{name}", "wb", compression="gzip").open(),
    "session text": lambda fs, name: io.TextIOWrapper(fs.session(name[:-2]).writer("f")),
}
every_opener = pytest.mark.parametrize("how", OPENERS)


def write(file, text):
    file.write(text if isinstance(file, io.TextIOBase) else text.encode())


def read(fs, name, how):
    return fs.cat_file(name, compression=next((it for it in ("gzip", "bz2", "zip") if it in how), None))


def plain(opened):
    return opened.open() if isinstance(opened, fsspec.core.OpenFile) else opened


def in_thread(call):
    with ThreadPoolExecutor(1) as pool:
        return pool.submit(call).result()
