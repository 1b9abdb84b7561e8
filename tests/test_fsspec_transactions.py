"""fsspec's transactions and caches save all that they hold back, or none of it."""

import gzip

import fsspec
import plait
import pytest
from fsspec_files import DROPPED, OLD, contents, fs, name, write  # noqa: F401
from harness import noise

# ruff: noqa: F811


def test_a_transaction_is_saved_whole_or_not_at_all(fs, container, name):
    def left_open():
        fs.open(name, "wb").write(b"new")

    def dropped():
        with pytest.warns(RuntimeWarning, match=DROPPED):
            fs.open(name, "w").write("new")

    def clashing():
        fs.pipe(f"{container}/g/below", b"new")

    def nested():
        with fs.transaction:
            fs.pipe(name, b"new")

    for slip in left_open, dropped, clashing, nested:
        with pytest.raises(plait.Error), fs.transaction:
            fs.pipe(f"{container}/g", b"new")
            slip()
        assert contents(fs, container) == {"f": OLD}
    with fs.transaction:
        fs.write_text(name, "new")
        fs.pipe(f"{container}/g", b"more")
        assert contents(fs, container) == {"f": OLD}
    assert contents(fs, container) == {"f": b"new", "g": b"more"}


def test_a_rollback_leaves_a_file_that_moved_between_containers(fs, container, name):
    with pytest.raises(KeyError), fs.transaction:
        fs.mv(name, f"{container}-2/f")
        raise KeyError
    assert (fs.find(container), fs.cat(f"{container}-2/f")) == ([], OLD)


@pytest.mark.parametrize("mode", ["w", "wb"])
def test_a_failed_write_through_a_local_cache_leaves_the_old_file(fs, name, mode):
    url = f"simplecache::plait://{name}"
    with pytest.raises(KeyError), fsspec.open(url, mode) as file:
        write(file, "half")
        raise KeyError
    with fsspec.open(url) as file:
        assert fs.cat(name) == file.read() == OLD
    with fsspec.open(url, mode) as file:
        write(file, "whole")
    assert fs.cat(name) == b"whole"


def test_good_writes_through_a_cache_are_saved(fs, container):
    names = [f"{container}/{number}" for number in range(4)]
    with fsspec.open_files([f"simplecache::plait://{it}" for it in names[:2]], "wb") as files:
        for file in files:
            file.write(b"new")
    cached = fsspec.filesystem("simplecache", fs=fs)
    with cached.transaction:
        cached.pipe(names[2], b"new")
        with cached.open(names[3], "w", compression="gzip") as file:
            file.write("new")
        assert fs.find(container) == names[:2]
    assert [*map(fs.cat, names[:3]), gzip.decompress(fs.cat(names[3]))] == [b"new"] * 4


def test_a_cache_shows_nothing_that_was_not_saved(cluster, fs, container, name):
    cached = fsspec.filesystem("simplecache", fs=fs)
    with pytest.raises(KeyError), cached.transaction:
        cached.pipe(name, b"rolled back")
        raise KeyError
    assert cached.cat(name) == OLD
    cluster.admin("quota", container, "--bytes", "1KiB")
    with pytest.raises(plait.QuotaError), cached.transaction:
        cached.pipe(name, noise(5000))
    assert (cached.cat(name), cached._intrans) == (OLD, False)


def test_writes_after_a_failed_commit_are_saved(fs, container):
    with pytest.raises(FileExistsError), fs.transaction:
        fs.pipe_file(f"{container}/f", b"loser", mode="create")
        fs.session(container).put("f", b"winner")
    fs.pipe(f"{container}/g", b"later")
    assert fs.session(container).get_many(["f", "g"]) == [b"winner", b"later"]


def test_a_transaction_saves_a_compressed_file(fs, name):
    with fs.transaction:
        fs.write_text(name, "new", compression="gzip")
        assert fs.cat(name) == OLD
    assert gzip.decompress(fs.cat(name)) == b"new"
