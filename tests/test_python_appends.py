"""A Python file in mode "a" adds each of its writes once, to the file that it opened."""

import gzip
from concurrent.futures import ThreadPoolExecutor

import fsspec
import plait
import pytest
from fsspec_files import OLD, contents, fs, name  # noqa: F401
from harness import PATIENCE, noise

# ruff: noqa: F811


def test_a_compressed_append_is_saved_by_its_close(fs, container):
    for line in "one\n", "two\n":
        with fs.open(f"{container}/log.gz", "a", compression="infer") as file:
            file.write(line)
    assert gzip.decompress(fs.cat(f"{container}/log.gz")) == b"one\ntwo\n"


@pytest.mark.parametrize(
    "change, left",
    [
        (lambda fs, name: fs.pipe(name, b"retry"), {"f": b"retry"}),
        (lambda fs, name: fs.rm(name), {}),
    ],
)
def test_an_append_reaches_no_other_file_than_the_one_opened(fs, container, name, change, left):
    file = fs.open(name, "ab")
    file.write(b"!")
    file.flush()
    change(fs, name)
    file.write(b"late")
    with pytest.raises(plait.StaleError):
        file.close()
    assert contents(fs, container) == left


def test_an_append_follows_its_file_and_spares_the_next_at_that_name(fs, container, name):
    with fs.open(name, "ab") as file:
        file.write(b"!")
        file.flush()
        fs.mv(name, f"{name}2")
        fs.pipe(name, b"retry")
        file.write(b"late")
    assert contents(fs, container) == {"f": b"retry", "f2": OLD + b"!late"}


def test_appenders_that_create_a_file_together_are_all_kept(fs, container):
    def append(number):
        own = fsspec.filesystem("plait", timeout=PATIENCE + number)
        with own.open(f"{container}/log", "a") as file:
            file.write(f"{number}\n")

    with ThreadPoolExecutor(8) as pool:
        list(pool.map(append, range(8)))
    assert sorted(map(int, fs.cat(f"{container}/log").split())) == list(range(8))


def test_a_dropped_append_that_is_refused_says_so(cluster, fs, container):
    cluster.admin("quota", container, "--bytes", "1KiB")
    with pytest.warns(RuntimeWarning, match="quota"):
        fs.open(f"{container}/log", "a").write(noise(2000).hex())


def test_a_refused_append_is_kept_once(cluster, fs, container):
    cluster.admin("quota", container, "--bytes", "1KiB")
    first, second = noise(2000), noise(9000, 1)
    with fs.open(f"{container}/log", "ab", block_size=8000) as file:
        file.write(first)
        for call in file.flush, lambda: file.write(second):
            with pytest.raises(plait.QuotaError):
                call()
        cluster.admin("quota", container, "--bytes", "1MiB")
        file.write(second)
    assert fs.cat(f"{container}/log") == first + second


@pytest.mark.parametrize("codec", ["gzip", "bz2", "xz"])
def test_a_refused_compressed_append_is_kept_once(cluster, fs, container, codec):
    cluster.admin("quota", container, "--bytes", "1KiB")
    parts, refusals = [noise(1 << 20, seed) for seed in range(4)], 0
    with fs.open(f"{container}/log", "ab", block_size=8000, compression=codec) as file:
        for part in parts:
            try:
                file.write(part)
            except plait.QuotaError:
                refusals += 1
                cluster.admin("quota", container, "--bytes", "1GiB")
                file.write(part)
    assert refusals == 1
    assert fs.cat_file(f"{container}/log", compression=codec) == b"".join(parts)


def test_a_compressed_append_sends_its_full_blocks(fs, name):
    with fs.open(name, "ab", block_size=8000, compression="bz2") as file:
        file.write(noise(2 << 20))
        file.flush()
        assert fs.size(name) > 1 << 20


def test_nothing_passes_an_append_that_may_be_missing(fs, name):
    def fail(_):
        raise plait.UnavailableError("no answer")

    file = fs.open(name, "ab")
    file.write(b"one")
    append, file._append = file._append, fail
    with pytest.raises(plait.UnavailableError):
        file.flush()
    file._append = append
    for call in file.flush, lambda: file.write(b"two"), file.close:
        with pytest.raises(plait.Error, match="may be missing"):
            call()
    assert fs.cat(name) == OLD
