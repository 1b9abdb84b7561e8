"""What restores and copies spare, that each file comes back whole, and that a view of the past stays one."""

import os
import pickle
import time
from concurrent.futures import ThreadPoolExecutor

import fsspec
import pytest
from conftest import running
from harness import noise
from mounts import mounted
from test_history import now


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with running(
        tmp_path_factory.mktemp("two"), "--sites=arden,brisk", "--retention=1s", "--history=1h"
    ) as cluster:
        yield cluster


def test_no_file_whose_creation_succeeded_is_replaced(cluster, container):
    session, names = cluster.connect("arden", container), [f"run/{n:04}" for n in range(1500)]
    session.put_many((name, b"old") for name in names)
    before = now()
    session.delete("run", recursive=True)
    session.publish()

    def create_each(creator, share):
        made = []
        for name in share:
            try:
                creator.create(name, b"new")
                made.append(name)
            except FileExistsError:
                pass
        return made

    creators = [cluster.connect("arden", container) for _ in range(8)]
    with ThreadPoolExecutor(8) as pool:
        creating = pool.map(create_each, creators, [names[n::8] for n in range(8)])
        counts = session.restore("run", before)
        made = {name for share in creating for name in share}
    assert 0 < len(made) < len(names)
    assert session.get_many(names) == [b"new" if name in made else b"old" for name in names]
    assert counts == (len(names) - len(made), len(made))


def test_another_sites_unseen_file_is_kept(cluster, container):
    arden, brisk = (cluster.connect(site, container) for site in ("arden", "brisk"))
    arden.put("calls", b"old")
    before = now()
    arden.delete("calls")
    brisk.wait_for(arden.token())
    cluster.dev("partition", "brisk")
    try:
        brisk.put("calls", b"new")
        assert arden.restore("calls", before) == (1, 0)
    finally:
        cluster.dev("heal")
    arden.wait_for(brisk.token())
    assert (arden.get("calls"), list(arden.lost())) == (b"new", [])
    assert arden.history("calls")[-1].change == "put"


@pytest.mark.parametrize("size", [0, 10, 3 << 20])
def test_gathered_metadata_is_restored_and_copied(cluster, container, size):
    session, data = cluster.connect("arden", container), noise(size)
    meta = {f"step-{n}": "v" * 30_000 for n in range(5)}
    session.mkdir("run")
    session.put("run/calls", data)
    for path in ("run", "run/calls"):
        for name, value in meta.items():
            session.set_attrs(path, {name: value})
    before = now()
    session.delete("run", recursive=True)
    assert [session.restore("run", before) for _ in range(2)] == [(2, 0), (0, 0)]
    session.publish()
    cluster.run("arden", "cp", "-r", f"plait://{container}/run", f"plait://{container}-2/run")
    for reader in (session, cluster.connect("arden", f"{container}-2")):
        assert reader.stat("run").meta == reader.stat("run/calls").meta == meta
        assert reader.get("run/calls") == data


def test_a_link_that_has_changed_comes_back_itself(cluster, container):
    session = cluster.connect("arden", container)
    session.put("run7/qc", b"old")
    session.symlink("run7", "latest")
    before = now()
    session.put("run7/qc", b"new")
    session.delete("latest")
    assert [session.restore("latest", before, overwrite=True) for _ in range(2)] == [(1, 0), (0, 0)]
    assert session.get("latest/qc") == b"new"
    assert session.restore("latest/", before, overwrite=True) == (1, 0)
    assert session.get("latest/qc") == b"old"


@pytest.mark.parametrize("text", ["../../release/{}", "{top}/release/{}"])
@pytest.mark.parametrize("name", ["reads", "calls"])
@pytest.mark.parametrize("local", [None, 0, 1], ids=["within", "upload", "download"])
def test_no_copy_replaces_what_its_link_leads_to(cluster, container, tmp_path, local, name, text):
    session = cluster.connect("arden", container)
    file = {"reads": "release/reads/a.bam", "calls": "release/calls"}[name]
    session.put(file, b"data")
    session.symlink(text.format(name, top=tmp_path / "mount"), f"work/task/{name}")
    session.publish()
    with mounted(cluster, "arden", container, tmp_path / "mount") as top:
        tops = [os.fspath(top) if end == local else f"plait://{container}" for end in (0, 1)]
        ends = f"{tops[0]}/work/task", f"{tops[1]}/release"
        assert b"link to itself" in cluster.run("arden", "cp", "-r", "--delete", *ends, code=1).stderr
    assert cluster.connect("arden", container).get(file) == b"data"


def test_a_relative_time_moves_on_for_calls_and_not_for_views_or_files(cluster, container):
    session, old = cluster.connect("arden", container), noise(1 << 20)
    files, name = fsspec.filesystem("plait", config=cluster.config("arden")), f"{container}@@now/reads"
    session.put("reads", old)
    session.publish()
    file, cut = files.open(name), session.at(now()).view().cut
    session.put("reads", b"new")
    session.flush()
    time.sleep(4)  # The retention window passes.
    assert files.cat(name) == b"new"
    assert pickle.loads(pickle.dumps(file)).read() == file.read() == old
    assert cluster.connect("brisk", container).view(cut).get("reads") == old
