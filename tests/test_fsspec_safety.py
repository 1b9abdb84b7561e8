"""fsspec loses no data, reports no false success, and takes no error for a missing file."""

import contextlib
import gc
import gzip
import io
import multiprocessing
import os
import pickle
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta

import fsspec
import numpy as np
import pandas as pd
import plait
import pyarrow.parquet as pq
import pytest
import zarr
from harness import PATIENCE, eventually, noise, paths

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


@every_opener
@pytest.mark.parametrize("failure", [ZeroDivisionError, KeyboardInterrupt])
def test_a_failed_write_leaves_the_old_file(fs, name, how, failure):
    with pytest.raises(failure, match="not saved"), OPENERS[how](fs, name) as file:
        write(file, "half")
        raise failure
    with pytest.raises(failure):
        file = plain(OPENERS[how](fs, name))
        try:
            write(file, "half")
            raise failure
        finally:
            file.close()
    del file
    gc.collect()
    assert fs.cat(name) == OLD


@every_opener
def test_a_good_write_is_saved_while_an_exception_is_handled(fs, name, how):
    def save(text):
        with OPENERS[how](fs, name) as file:
            write(file, text)
        assert read(fs, name, how) == text.encode()

    earlier = plain(OPENERS[how](fs, name))
    with pytest.raises(KeyError):
        try:
            raise KeyError
        except KeyError:
            save("in except")
            write(earlier, "opened before")
            earlier.close()
            assert read(fs, name, how) == b"opened before"
            raise
        finally:
            save("in finally")


def tidy(file):
    if not file.closed:
        file.flush()
        file.close()


def leave(file):
    with file:
        print("giving up")


@every_opener
@pytest.mark.parametrize("close", [None, tidy, leave])
def test_a_close_that_only_cleans_up_in_an_except_block_saves_nothing(fs, name, how, close):
    file = plain(OPENERS[how](fs, name))
    with pytest.raises(KeyError, match="not saved"):
        try:
            write(file, "half")
            raise KeyError
        except KeyError as error:
            print("failed:", error, file.closed, file.writable())
            close(file) if close else file.close()
            raise
    assert fs.cat(name) == OLD


@every_opener
def test_a_close_says_that_it_saves_nothing_where_the_exception_may_end(fs, name, how):
    file, is_fatal = plain(OPENERS[how](fs, name)), False
    with pytest.raises(plait.Error, match="not saved"):
        try:
            write(file, "half")
            raise KeyError
        except KeyError as error:
            print("failed:", error)
            file.close()
            if is_fatal:
                raise
    assert fs.cat(name) == OLD


@every_opener
def test_the_end_of_the_input_is_no_failure(fs, name, how):
    file, parts = plain(OPENERS[how](fs, name)), iter(["who", "le"])
    try:
        while True:
            write(file, next(parts))
    except StopIteration:
        file.close()
    assert read(fs, name, how) == b"whole"


def test_a_wrappers_last_bytes_are_no_good_write(fs, name):
    file = fs.open(name, "wb")
    text = io.TextIOWrapper(gzip.GzipFile(fileobj=file, mode="wb"))
    with pytest.raises(KeyError, match="not saved"):
        try:
            text.write("half")
            raise KeyError
        except KeyError:
            text.close()
            file.close()
            raise
    assert fs.cat(name) == OLD


@every_opener
def test_a_write_that_raises_the_handled_exception_again_is_not_saved(fs, name, how):
    with pytest.raises(KeyError):
        try:
            raise KeyError
        except KeyError:
            with OPENERS[how](fs, name) as file:
                write(file, "half")
                raise
    assert fs.cat(name) == OLD


@every_opener
def test_a_dropped_file_is_not_saved_and_says_so(fs, name, how):
    with pytest.warns(RuntimeWarning, match=DROPPED):
        write(plain(OPENERS[how](fs, name)), "half")
        gc.collect()
    assert fs.cat(name) == OLD


@every_opener
def test_an_exit_that_cuts_a_write_short_is_no_success(fs, name, how):
    with pytest.raises(plait.Error, match="not saved"), OPENERS[how](fs, name) as file:
        write(file, "half")
        sys.exit(0)
    assert fs.cat(name) == OLD


@every_opener
def test_a_refusal_reaches_the_caller(cluster, fs, container, how):
    cluster.admin("quota", container, "--bytes", "1KiB")
    with pytest.raises(plait.QuotaError), OPENERS[how](fs, f"{container}/f") as file:
        write(file, noise(5000).hex())


@pytest.mark.parametrize("codec", ["gzip", "bz2", "xz", "zip"])
def test_a_compressed_file_reads_back(fs, name, codec):
    fs.write_text(name, "one\ntwo\n", compression=codec)
    with fsspec.open(f"plait://{name}", "rt", compression=codec) as text:
        assert list(text) == ["one\n", "two\n"]
    with fs.open(name, compression=codec) as file:
        assert (list(file), file.seek(2), file.read(3), file.tell()) == ([b"one\n", b"two\n"], 2, b"e\nt", 5)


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
        (lambda fs, name: fs.mv(name, f"{name}2"), {"f2": OLD + b"!"}),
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


def test_appenders_that_create_a_file_together_are_all_kept(fs, container):
    def append(number):
        own = fsspec.filesystem("plait", timeout=PATIENCE + number)
        with own.open(f"{container}/log", "a") as file:
            file.write(f"{number}\n")

    with ThreadPoolExecutor(8) as pool:
        list(pool.map(append, range(8)))
    assert sorted(map(int, fs.cat(f"{container}/log").split())) == list(range(8))


def test_a_directorys_time_follows_its_entries(fs, container):
    fs.pipe(f"{container}/d/first", b"")
    before = fs.modified(f"{container}/d")
    fs.pipe(f"{container}/d/second", b"")
    assert before < (created := fs.modified(f"{container}/d/second"))
    assert timedelta(0) <= fs.modified(f"{container}/d") - created <= timedelta(microseconds=1)
    assert fs.ls(container) == [fs.info(f"{container}/d")]


def test_a_dropped_append_that_is_refused_says_so(cluster, fs, container):
    cluster.admin("quota", container, "--bytes", "1KiB")
    with pytest.warns(RuntimeWarning, match="quota"):
        fs.open(f"{container}/log", "a").write(noise(2000).hex())


@pytest.mark.filterwarnings(f"ignore:.*{DROPPED}")
@needs_pandas
def test_a_failure_in_pandas_leaves_the_old_file(fs, name):
    class Unprintable:
        def __str__(self):
            raise KeyboardInterrupt

    frame, url = pd.DataFrame({"a": [1] * 1000 + [Unprintable()]}), f"plait://{name}"
    for compression in None, "gzip", "zip":
        with pytest.raises(KeyboardInterrupt):
            frame.to_csv(url, chunksize=10, compression=compression)
    for attempt in (
        lambda: frame.to_csv(url, compression={"method": "gzip", "no_such_option": 1}),
        lambda: frame.to_pickle(url),
        lambda: pd.DataFrame({"a": [1]}).to_parquet(url, compression="no such codec"),
    ):
        with pytest.raises(Exception, match=r"no_such_option|pickle|local object|codec"):
            attempt()
    gc.collect()
    assert fs.cat(name) == OLD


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


LOOKS = {
    **{it: lambda fs, top, it=it: getattr(fs, it)(top) for it in ("ls", "find", "du", "tree", "info")},
    "walk": lambda fs, top: list(fs.walk(top)),
    "glob": lambda fs, top: fs.glob(f"{top}/*"),
    "mapper": lambda fs, top: list(fs.get_mapper(top)),
}
TESTS = {
    **{it: lambda fs, top, it=it: getattr(fs, it)(top) for it in ("exists", "lexists", "isdir", "isfile")},
    "cat": lambda fs, top: fs.cat([f"{top}/f"], on_error="omit"),
    "cat_ranges": lambda fs, top: fs.cat_ranges([f"{top}/f"], -1, None),
    "key": lambda fs, top: fs.get_mapper(top).get("f"),
    "delete key": lambda fs, top: fs.get_mapper(top).__delitem__("f"),
    "clear": lambda fs, top: fs.get_mapper(top).clear(),
}


def assert_all_fail(fs, top, error):
    for look in (LOOKS | TESTS).values():
        with pytest.raises(error) as caught:
            look(fs, top)
        assert not isinstance(caught.value, FileNotFoundError)


def test_an_error_is_never_an_absence(cluster, fs, container):
    fs.pipe(f"{container}/d/f", OLD)
    for token in "", fs.session(container).token()[:-3]:
        assert_all_fail(fsspec.filesystem("plait", after=token), f"{container}/d", plait.InvalidError)
    for odd in f"{container}//d", f"{container}/./d", f"/{container}/d":
        assert_all_fail(fs, odd, plait.InvalidError)
    assert_all_fail(fs, f"{container}@missing/d", plait.NoSnapshotError)
    cluster.plait("credential", cluster.dir, "arden", container, "--read", "other")
    stranger = fsspec.filesystem("plait", config=cluster.dir / f"arden.{container}.toml")
    assert_all_fail(stranger, f"{container}/d", plait.DeniedError)


def test_an_outage_in_the_middle_of_a_walk_is_an_error(new_cluster):
    cluster = new_cluster("--sites=arden")
    patient = fsspec.filesystem("plait", config=cluster.config("arden"))
    patient.pipe("c/d/sub/f", b"")
    fs = fsspec.filesystem("plait", config=cluster.config("arden"), timeout=2)
    walk = fs.walk("c/d")
    assert next(walk) == ("c/d", ["sub"], [])
    cluster.dev("down")
    with pytest.raises(plait.UnavailableError):
        next(walk)


def test_a_mistyped_container_does_not_list_as_empty(fs, container):
    for look in LOOKS.values():
        with pytest.raises(FileNotFoundError, match="nothing has been written"):
            look(fs, container)
    with pytest.raises(FileNotFoundError, match="nothing has been written"):
        fs.glob(f"{container}/run7/*")
    assert not fs.exists(container)
    fs.mkdir(container)
    assert fs.ls(container) == []


def test_zarr_reads_no_zeros_for_what_it_cannot_reach(fs, container):
    zarr.create_array(f"plait://{container}/z", data=np.arange(1, 5), chunks=(2,))
    session = fs.session(container)
    session.create_snapshot("v0")
    session.publish()
    task = pickle.dumps(zarr.open_array(f"plait://{container}@v0/z", mode="r"))
    session.delete_snapshot("v0")
    session.publish()
    with pytest.raises(plait.NoSnapshotError):
        pickle.loads(task)[:]
    session.symlink("/scratch/chunk", "z/c/0")
    with pytest.raises(plait.LinkError):
        zarr.open_array(f"plait://{container}/z", mode="r")[:]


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


def test_a_pickled_file_keeps_its_version(fs, name):
    with fs.open(name) as file:
        file.seek(4)
        fs.pipe(name, b"a replacement that is longer")
        assert pickle.loads(pickle.dumps(file)).read() == OLD[4:]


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


def wait_until_expired(session, cut):
    def has_expired():
        session.put("tick", os.urandom(8))
        with contextlib.suppress(plait.ExpiredError):
            return session.view(cut).close()
        return True

    eventually(has_expired, "the floor to pass the cut")


def test_kept_errors_do_not_hold_back_freeing(new_cluster):
    cluster = new_cluster("--sites=arden", "--retention=2s")
    fs = fsspec.filesystem("plait", config=cluster.config("arden"))
    fs.pipe({f"c/d/{number}": b"x" for number in range(300)})
    session, kept = fs.session("c"), []
    session.symlink("nowhere", "link")
    cut = session.view().cut
    for call in (
        lambda: fs.cat_file("c/typo", -1),
        lambda: fs.open("c/typo"),
        lambda: fs.open("c/d"),
        lambda: fs.open("c/d/0", cache_type="typo"),
        lambda: fs.open("c/d/0", compression="zip"),
        lambda: fs.read_text("c/d/0", compression="gzip"),
        lambda: pq.ParquetFile("c/d/0", filesystem=fs),
        lambda: fs.ls("c/typo"),
        lambda: fs.info("c/link"),
        lambda: fs.cp("c/d/0", "other/x/../y"),
        lambda: kept.extend(fs.cat_ranges(["c/typo"], [-1], [None])),
    ):
        try:
            call()
        except Exception as error:
            kept.append(error)
    assert len(kept) == 11
    wait_until_expired(session, cut)


@pytest.mark.filterwarnings("ignore:.*fork.*:DeprecationWarning")
def test_a_worker_that_closes_its_descriptors_keeps_what_it_inherits_and_no_more(new_cluster):
    cluster = new_cluster("--sites=arden", "--retention=1s")
    fs = fsspec.filesystem("plait", config=cluster.config("arden"))
    fs.pipe("c/f", data := noise(1 << 20))
    session, forks = cluster.connect("arden", "c"), multiprocessing.get_context("fork")
    has_closed_view, may_read = forks.Event(), forks.Event()

    def work():
        time.sleep(0.5)
        os.closerange(3, 4096)
        time.sleep(8)
        assert view.get("f") == data
        view.close()
        has_closed_view.set()
        assert may_read.wait(PATIENCE) and file.read() == data

    with session.view() as view, fs.open("c/f", cache_type="none") as file:
        worker = forks.Process(target=work, daemon=True)
        worker.start()
        time.sleep(1)
    session.delete("f")
    assert has_closed_view.wait(PATIENCE)
    session.publish()
    cut = session.view().cut
    wait_until_expired(session, cut)
    may_read.set()
    eventually(lambda: worker.exitcode is not None, "the worker to end")
    assert worker.exitcode == 0


@pytest.mark.filterwarnings("ignore:.*fork.*:DeprecationWarning")
def test_a_worker_that_closes_a_view_unread_holds_nothing_back(new_cluster):
    cluster = new_cluster("--sites=arden", "--retention=1s")
    session, forks = cluster.connect("arden", "c"), multiprocessing.get_context("fork")
    session.put("f", b"1")
    session.publish()

    def work(delay):
        time.sleep(delay)
        view.close()
        time.sleep(3 * PATIENCE)

    with session.view() as view:
        # One closes it before its lease is taken, and one after.
        workers = [forks.Process(target=work, args=[delay], daemon=True) for delay in (0, 2)]
        for worker in workers:
            worker.start()
    wait_until_expired(session, view.cut)
    for worker in workers:
        assert worker.is_alive()
        worker.kill()


def test_a_large_file_that_an_error_keeps_open_holds_back_no_freeing_and_keeps_its_version(new_cluster):
    cluster = new_cluster("--sites=arden", "--retention=2s")
    fs = fsspec.filesystem("plait", config=cluster.config("arden"))
    data, names = noise(1 << 20), ["c/same", "c/replaced", "c/deleted"]
    fs.pipe(dict.fromkeys(names, data))
    kept = []
    for name in names:
        try:
            raise KeyError(fs.open(name, cache_type="none"))
        except KeyError as error:
            kept.append(error)
    pickles = [pickle.dumps(error.args[0]) for error in kept]
    fs.pipe("c/replaced", noise(2 << 20))
    fs.rm("c/deleted")
    session = cluster.connect("arden", "c")
    cut = session.view().cut
    wait_until_expired(session, cut)
    assert all(error.args[0].read() == data for error in kept)
    assert pickle.loads(pickles[0]).read() == data

    # Nodes hear of the floor at different moments. Until then the old bytes are the only right answer.
    def has_expired(changed):
        with contextlib.suppress(plait.ExpiredError), pickle.loads(changed) as file:
            assert file.read() == data
            return False
        return True

    for changed in pickles[1:]:
        eventually(lambda changed=changed: has_expired(changed), "the pickled file to expire")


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
