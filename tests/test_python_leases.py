"""Python's open files and views keep their versions, and hold back no more freeing than that takes."""

import contextlib
import multiprocessing
import os
import pickle
import time

import fsspec
import plait
import pyarrow.parquet as pq
import pytest
from fsspec_files import OLD, fs, name  # noqa: F401
from harness import PATIENCE, eventually, noise

# ruff: noqa: F402, F811


def test_a_pickled_file_keeps_its_version(fs, name):
    with fs.open(name) as file:
        file.seek(4)
        fs.pipe(name, b"a replacement that is longer")
        assert pickle.loads(pickle.dumps(file)).read() == OLD[4:]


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
