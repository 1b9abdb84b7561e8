"""fsspec's calls touch only what they name, and report no false success."""

import contextlib
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta

import fsspec
import numpy as np
import pandas as pd
import plait
import pytest
import zarr
from fsspec_files import OLD, contents, fill, fs, name, needs_pandas  # noqa: F401
from harness import PATIENCE, paths

# ruff: noqa: F402, F811


def test_a_directorys_time_follows_its_entries(fs, container):
    fs.pipe(f"{container}/d/first", b"")
    before = fs.modified(f"{container}/d")
    fs.pipe(f"{container}/d/second", b"")
    assert before < (created := fs.modified(f"{container}/d/second"))
    assert timedelta(0) <= fs.modified(f"{container}/d") - created <= timedelta(microseconds=1)
    assert fs.ls(container) == [fs.info(f"{container}/d")]


@pytest.mark.parametrize(
    "source, target, options",
    [
        ("run/a", "run", {}),
        ("run/old", "run", {}),
        ("run", "run/old", {}),
        ("run", "run/new", {}),
        ("run/*", "run/old/", {}),
        ("run", "new", {"maxdepth": 1}),
        ("run", "top", {}),
        ("run/a", "top/", {}),
        ("top/", "new", {}),
        (["run/a", "run/old/a"], "new/", {}),
        (["run/a", "missing"], "new/", {}),
        (["run/a", "top"], ["top", "new"], {}),
        ("", "new", {}),
    ],
)
def test_a_move_that_would_lose_something_is_refused(fs, container, source, target, options):
    def full(names):
        return f"{container}/{names}" if isinstance(names, str) else list(map(full, names))

    before = fill(fs, container, "run/a", "run/old/a", "top")
    with pytest.raises(plait.Error):
        fs.mv(full(source), full(target), recursive=True, **options)
    assert contents(fs, container) == before


def test_moves_by_pattern_and_by_list(fs, container):
    fill(fs, container, "in/a.txt", "in/b.csv", "in/sub/a.txt", "x", "y")
    fs.mv(f"{container}/in/**/*.txt", f"{container}/out")
    fs.mv([f"{container}/x", f"{container}/in/b.csv"], f"{container}/out")
    fs.mv([f"{container}/y"], [f"{container}/z"])
    moved = {"out/a.txt": b"in/a.txt", "out/sub/a.txt": b"in/sub/a.txt", "out/b.csv": b"in/b.csv"}
    assert contents(fs, container) == {**moved, "out/x": b"x", "z": b"y"}


def test_a_move_between_containers_keeps_attributes_and_later_writes(fs, container, arden, monkeypatch):
    source, target = fs.session(container), fs.session(f"{container}-2")
    source.put("in/f", b"1", {"stage": "align"}, mode=0o600)
    source.put("in/redone", b"first")
    source.symlink("../elsewhere", "in/link")
    source.mkdir("in/empty")
    source.publish()
    copy = target._copy_from

    def copy_beside_a_producer(*args):
        copy(*args)
        arden.put_many({"in/late": b"late", "in/redone": b"second"})
        arden.publish()

    monkeypatch.setattr(target, "_copy_from", copy_beside_a_producer)
    fs.mv(f"{container}/in", f"{container}-2")
    assert contents(fs, container) == {"in/late": b"late", "in/redone": b"second"}
    assert paths(target.list("in")) == ["in/empty", "in/f", "in/link", "in/redone"]
    assert (target.stat("in/f").mode, target.stat("in/f").meta) == (0o600, {"stage": "align"})
    assert target.readlink("in/link") == "../elsewhere"


def test_no_write_or_copy_widens_a_mode(fs, container, tmp_path):
    (key := tmp_path / "key").touch(0o600)
    fs.put(str(key), name := f"{container}/key")
    fs.pipe(name, b"1")
    fs.write_text(name, "2")
    fs.cp(name, f"{container}/copy")
    fs.cp(name, f"{container}-2/copy")
    fs.get(name, tmp_path / "back")
    assert {fs.info(it)["mode"] for it in (name, f"{container}/copy", f"{container}-2/copy")} == {0o600}
    assert (tmp_path / "back").stat().st_mode & 0o777 == 0o600


@pytest.mark.parametrize("odd", ["y[1]", "y?", "y*1"])
def test_zarr_leaves_the_neighbour_of_an_odd_name_alone(fs, container, odd):
    def create(name, value):
        array = zarr.open(f"plait://{container}/{name}", mode="w", shape=(4,), chunks=(2,), dtype="i4")
        array[:] = value
        return array

    neighbour = create("y1", 7)
    create(odd, 0)
    array = create(odd, 5)
    array[:] = 0
    assert (array[:].tolist(), neighbour[:].tolist()) == ([0] * 4, [7] * 4)


def test_a_container_is_not_emptied_by_accident(fs, container, name):
    for whole in container, f"plait://{container}/":
        with pytest.raises(plait.InvalidError, match="whole container"):
            fs.rm(whole, recursive=True)
    with pytest.raises(plait.InvalidError):
        zarr.open_group(f"plait://{container}", mode="w")
    assert fs.cat(name) == OLD
    fs.rm(f"{container}/*", recursive=True)
    assert fs.ls(container) == []
    zarr.create_array(f"plait://{container}-new", data=np.arange(3), overwrite=True)


@needs_pandas
def test_a_url_that_ends_in_a_slash_is_no_file(fs, container, name):
    frame = pd.DataFrame({"part": ["x", "y"], "a": [1, 2]})
    for call in frame.to_csv, pd.read_csv:
        with pytest.raises(OSError):
            call(f"plait://{name}/")
    assert fs.cat(name) == OLD
    frame.to_parquet(f"plait://{container}/set/", partition_cols=["part"])
    assert pd.read_parquet(f"plait://{container}/set/")["a"].tolist() == [1, 2]


@pytest.mark.parametrize(
    "create",
    [
        lambda fs, name, data: fs.pipe_file(name, data, mode="create"),
        lambda fs, name, data: fs.session(name.split("/")[0]).create(name.split("/")[1], data),
        lambda fs, name, data: (fs.mkdir(f"{name}.lock"), fs.pipe(name, data)),
    ],
)
def test_one_of_many_creators_wins(fs, container, create):
    # Other options give other sessions. Two threads share each.
    rivals = [fsspec.filesystem("plait", timeout=PATIENCE + number // 2) for number in range(6)]

    def wins(name, number):
        with contextlib.suppress(FileExistsError):
            create(rivals[number], name, data := b"%d" % number)
            rivals[number].session(container).publish()
            return data

    with ThreadPoolExecutor(6) as pool:
        for name in (f"{container}/{round}" for round in range(10)):
            (winner,) = filter(None, pool.map(wins, [name] * 6, range(6)))
            assert rivals[0].cat(name) == winner


def test_the_token_and_the_flush_cover_other_writers(new_cluster):
    cluster = new_cluster("--sites=arden,brisk")
    driver = fsspec.filesystem("plait", config=cluster.config("arden")).session("c")
    worker = cluster.connect("arden", "c")
    cluster.dev("partition", "arden")
    worker.put("f", b"1")
    token = driver.token()
    with pytest.raises(plait.FlushError):
        driver.flush(1)
    with pytest.raises(plait.WaitTimeoutError):
        cluster.connect("brisk", "c").wait_for(token, 1)
    cluster.dev("heal")
    driver.flush(PATIENCE)
    assert cluster.connect("brisk", "c", after=token).get("f") == b"1"


def test_a_mapper_from_a_url_hides_no_refusal(fs, container):
    fs.pipe(f"{container}/d/f", OLD)
    with pytest.raises(plait.InvalidError, match="whole container"):
        fsspec.get_mapper(f"plait://{container}").clear()
    fs.session(container).create_snapshot("s")
    with pytest.raises(plait.Error):
        fsspec.get_mapper(f"plait://{container}@s/d").clear()
    assert fs.cat(f"{container}/d/f") == OLD
    fsspec.get_mapper(f"plait://{container}/d").clear()
    assert fs.ls(f"{container}/d") == []
    assert type(fsspec.get_mapper("memory://d")) is fsspec.FSMap


@needs_pandas
def test_pyarrow_takes_a_final_slash_for_a_directory(fs, container):
    fs.pipe(f"{container}/file", OLD)
    table = pd.DataFrame({"value": [1, 2], "part": ["a", "b"]})
    with pytest.raises(NotADirectoryError):
        table.to_parquet(f"plait://{container}/file/")
    assert fs.cat(f"{container}/file") == OLD
    table.to_parquet(f"plait://{container}/parts/", partition_cols=["part"])
    assert pd.read_parquet(f"plait://{container}/parts/").to_dict("list") == table.to_dict("list")


def test_expand_path_can_leave_out_directories(fs, container):
    fill(fs, container, "tree/d/f", "tree/g")
    files = [f"{container}/tree/d/f", f"{container}/tree/g"]
    for name in "tree", "tree/*":
        assert fs.expand_path(f"{container}/{name}", recursive=True, withdirs=False) == files
    assert fs.expand_path(f"{container}/tree/*", withdirs=False) == files[1:]
    assert fs.expand_path(f"{container}/tree/*", assume_literal=True) == [f"{container}/tree/*"]


@pytest.mark.parametrize("path", ["", "/z"])
def test_zarr_writes_to_a_new_container(fs, container, path):
    with pytest.raises(FileNotFoundError):
        zarr.open_group(url := f"plait://{container}{path}", mode="r")
    zarr.open_group(url, mode="w-")["x"] = np.arange(3)
    assert zarr.open_group(url, mode="r")["x"][:].tolist() == [0, 1, 2]


def test_a_mappers_keys_are_no_patterns(fs, container):
    store = fs.get_mapper(f"{container}/d")
    store["chr1"] = b"kept"
    store.delitems(["*", "*1"])
    assert (store.getitems(["chr?"], on_error="omit"), dict(store)) == ({}, {"chr1": b"kept"})


def test_a_star_that_exists_is_no_pattern(fs, container):
    fs.pipe({f"{container}/*/meta": b"", f"{container}/chr1/chunk": b"kept"})
    with contextlib.suppress(FileNotFoundError):
        fs.rm(f"{container}/*/chunk")
    assert fs.cat(f"{container}/chr1/chunk") == b"kept"


@pytest.mark.parametrize("pattern", ["d//*.txt", "*//a.txt", "*/./a.txt", "*/../d/a.txt"])
def test_glob_refuses_what_exists_refuses(fs, container, pattern):
    fs.pipe(f"{container}/d/a.txt", b"")
    with pytest.raises(plait.InvalidError):
        fs.glob(f"{container}/{pattern}")


def test_get_follows_no_link_that_a_download_left(fs, container, tmp_path):
    (outside := tmp_path / "outside").mkdir()
    session = fs.session(container)
    session.symlink(outside, "first/d")
    session.symlink(outside / "f", "first/f")
    session.download("first", tmp_path / "out")
    fs.pipe({f"{container}/second/d/f": b"new", f"{container}/f": b"new"})
    for source in "second/", "f":
        with pytest.raises(plait.LocalError):
            fs.get(f"{container}/{source}", f"{tmp_path}/out/", recursive=True)
    assert not list(outside.iterdir())
