"""`plait://` URLs: fsspec's own suite, and the libraries that build on it."""

import os
import pickle
from concurrent.futures import ThreadPoolExecutor

import dask.dataframe as dd
import fsspec
import numpy as np
import pandas as pd
import plait
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import zarr
from fsspec.tests import abstract
from fsspec_files import needs_pandas
from harness import PATIENCE, noise


@pytest.fixture
def fs(cluster):
    return fsspec.filesystem("plait", config=str(cluster.config("arden")), skip_instance_cache=True)


class Fixtures(abstract.AbstractFixtures):
    @pytest.fixture
    def fs(self, fs):
        return fs

    @pytest.fixture
    def fs_path(self, container):
        return f"{container}/suite"


class TestCopy(abstract.AbstractCopyTests, Fixtures):
    pass


class TestGet(abstract.AbstractGetTests, Fixtures):
    pass


class TestPut(abstract.AbstractPutTests, Fixtures):
    pass


class TestOpen(abstract.AbstractOpenTests, Fixtures):
    pass


class TestPipe(abstract.AbstractPipeTests, Fixtures):
    pass


@pytest.fixture
def here(cluster):
    return {"config": str(cluster.config("arden"))}


@pytest.fixture
def there(cluster, container):
    """Options for reading at Corvel all that has been written at Arden."""

    def options():
        witness = cluster.connect("arden", container)
        assert list(witness.list(recursive=True))
        return {"config": str(cluster.config("corvel")), "after": witness.token()}

    return options


@pytest.fixture
def frame():
    return pd.DataFrame({"chrom": ["chr1", "chr2", "chrX", "chr1"] * 500, "pos": range(2000)})


def by_position(frame):
    return frame.astype({"chrom": str}).sort_values("pos", ignore_index=True)[["chrom", "pos"]]


@needs_pandas
def test_pandas(container, frame, here, there):
    frame[:900].to_csv(f"plait://{container}/t.csv", index=False, storage_options=here)
    frame[900:].to_csv(
        f"plait://{container}/t.csv", index=False, header=False, mode="a", storage_options=here
    )
    frame.to_csv(f"plait://{container}/t.csv.gz", index=False, storage_options=here)
    frame.to_parquet(f"plait://{container}/t.parquet", storage_options=here)
    for read, name in (pd.read_csv, "t.csv"), (pd.read_csv, "t.csv.gz"), (pd.read_parquet, "t.parquet"):
        pd.testing.assert_frame_equal(read(f"plait://{container}/{name}", storage_options=there()), frame)


def test_a_partitioned_parquet_data_set(fs, container, frame, there):
    pq.write_to_dataset(pa.Table.from_pandas(frame), f"{container}/calls", ["chrom"], filesystem=fs)
    remote = fsspec.filesystem("plait", **there())
    assert len(remote.glob(f"{container}/calls/chrom=*/*.parquet")) == 3
    table = pq.read_table(f"{container}/calls", filesystem=remote)
    pd.testing.assert_frame_equal(by_position(table.to_pandas()), frame)
    assert (
        pq.read_table(f"{container}/calls", filesystem=remote, filters=[("chrom", "=", "chrX")]).num_rows
        == 500
    )


@pytest.mark.parametrize("scheduler", ["threads", "processes"])
def test_dask(container, frame, here, there, scheduler):
    url, how = f"plait://{container}/parts", {"scheduler": scheduler, "num_workers": 2}
    dd.from_pandas(frame, npartitions=6).to_parquet(url, storage_options=here, compute_kwargs=how)
    read = dd.read_parquet(url, storage_options=there()).compute(**how)
    pd.testing.assert_frame_equal(by_position(read), frame)


@pytest.mark.parametrize("options", [{}, {"write_metadata_file": True}, {"partition_on": ["odd"]}])
def test_dask_reads_a_data_set_that_is_a_whole_container(container, here, options):
    frame = pd.DataFrame({"number": range(10), "odd": [0, 1] * 5})
    dd.from_pandas(frame, npartitions=2).to_parquet(f"plait://{container}", storage_options=here, **options)
    for url in f"plait://{container}", f"plait://{container}/":
        read = dd.read_parquet(url, storage_options=here).compute()
        assert sorted(zip(read.number, read.odd, strict=True)) == [(it, it % 2) for it in range(10)]
    with pytest.raises(plait.InvalidError):
        fsspec.filesystem("plait", **here).exists(f"plait:///{container}")


def test_zarr(container, here, there):
    values, url = np.arange(40_000).reshape(200, 200), f"plait://{container}/study.zarr"
    for _overwritten in range(2):
        group = zarr.open_group(url, mode="w", storage_options=here)
        group.create_array("plain", data=values, chunks=(50, 50))
        group.create_array("sharded", data=values, chunks=(20, 20), shards=(100, 100))
    group = zarr.open_group(url, mode="r", storage_options=there())
    assert sorted(group.array_keys()) == ["plain", "sharded"]
    np.testing.assert_array_equal(group["plain"][:], values)
    np.testing.assert_array_equal(group["sharded"][30:50, 90:130], values[30:50, 90:130])


def test_batches_and_ranges(fs, container):
    files = {f"{container}/d{number % 3}/{number:04}": noise(100, number) for number in range(3000)}
    fs.pipe(files)
    assert fs.cat(list(files)) == fs.cat(container, recursive=True) == fs.cat(f"{container}/*/*") == files
    assert fs.find(f"plait://{container}") == sorted(files)
    assert fs.du(container) == 300_000
    (name, data), missing = next(iter(files.items())), f"{container}/missing"
    for start, end in (3, 9), (-5, None), (None, -90), (9, 3), (95, 500):
        assert fs.cat_file(name, start, end) == fs.cat_ranges([name], start, end)[0] == data[start:end]
    assert fs.cat([name, missing], on_error="omit") == {name: data}
    assert isinstance(fs.cat([missing], on_error="return")[missing], FileNotFoundError)
    with pytest.raises(FileNotFoundError):
        fs.cat([name, missing])
    with pytest.raises(IsADirectoryError):
        fs.rm(f"{container}/d0")
    fs.mv(f"{container}/d0", f"{container}/moved", recursive=True)
    fs.rm([f"{container}/d1", f"{container}/d2"], recursive=True)
    assert pickle.loads(pickle.dumps(fs)).ls(container, detail=False) == [f"{container}/moved"]


def test_an_open_file_keeps_its_version(fs, container):
    fs.pipe(name := f"{container}/f", data := noise(1 << 20))
    with fs.open(name, block_size=1000) as file:
        fs.pipe(name, b"replaced")
        file.seek(500_000)
        assert file.read(10) == data[500_000:500_010]


def test_writes_are_atomic_and_appends_are_live(fs, container, brisk):
    name = f"{container}/f"
    with pytest.raises(ZeroDivisionError), fs.open(name, "wb", block_size=10) as file:
        file.write(noise(1 << 20))
        raise ZeroDivisionError
    with fs.transaction:
        fs.pipe(name, b"first\n")
        assert not fs.exists(name)
    follower = brisk.follow("f", PATIENCE)
    assert next(follower) == b"first\n"
    with fs.open(name, "a") as file:
        print("second", file=file, flush=True)
        assert next(follower) == b"second\n"


def test_every_interface_reads_the_same(cluster, container, fs, arden, tmp_path):
    odd = os.fsdecode(b"odd \n\xff#?[%20")
    (tmp_path / "data").mkdir()
    (tmp_path / "data" / odd).write_bytes(b"content")
    for link, target in ("file", f"data/{odd}"), ("dir", "data"), ("dangling", "nowhere"):
        (tmp_path / link).symlink_to(target)
    cluster.run("arden", "cp", "-r", tmp_path, f"plait://{container}")
    for name in f"data/{odd}", "file", f"dir/{odd}":
        with fs.open(f"{container}/{name}") as file:
            assert file.read() == fs.cat_file(f"{container}/{name}") == b"content"
        assert cluster.run("arden", "cat", f"{container}/{name}").stdout == b"content"
        assert b"".join(arden.chunks(name)) == b"content"
    listed = {
        info["name"].split("/")[1]: (info["type"], info.get("destination")) for info in fs.ls(container)
    }
    assert listed == {
        "dangling": ("link", "nowhere"),
        "data": ("directory", None),
        "dir": ("directory", "data"),
        "file": ("file", f"data/{odd}"),
    }
    fs.rm(f"{container}/dir", recursive=True)
    fs.pipe_file(f"{container}/data/{odd}2", b"back")
    assert [arden.get(stat.path) for stat in cluster.connect("arden", container).list("data")] == [
        b"content",
        b"back",
    ]


def test_the_variable_picks_the_site_and_threads_share_a_session(cluster, container, monkeypatch):
    def session():
        return fsspec.filesystem("plait").session(container)

    for site in "arden", "brisk":
        monkeypatch.setenv("PLAIT_CONFIG", str(cluster.config(site)))
        assert session().site == site
        with ThreadPoolExecutor(1) as pool:
            assert pool.submit(session).result() is session()
    session().close()
    assert not session().exists("f")


def test_a_site_that_is_down_is_not_taken_for_a_missing_file(new_cluster):
    cluster = new_cluster("--sites=arden")
    cluster.dev("down")
    with pytest.raises(plait.UnavailableError):
        fsspec.filesystem("plait", config=cluster.config("arden"), timeout=0.5).exists("c/f")
