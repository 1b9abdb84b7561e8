"""fsspec's `get` and `copy` give whole files of the right kind, from one cut."""

import os

import fsspec
import pytest
from fsspec.callbacks import Callback
from harness import noise


@pytest.fixture
def fs(cluster):
    return fsspec.filesystem("plait", config=cluster.config("arden"), skip_instance_cache=True)


class Interruption(Callback):
    def relative_update(self, inc=1):
        raise InterruptedError


@pytest.mark.parametrize("way", ["name", "symlink", "hard link"])
def test_a_download_changes_a_local_file_only_once_it_is_whole(fs, container, tmp_path, way):
    fs.pipe(name := f"{container}/f", data := noise(1 << 20))
    (old := tmp_path / "old").write_bytes(b"the only copy")
    old.chmod(0o640)
    os.setxattr(old, "user.sample", b"7")
    target = old if way == "name" else tmp_path / "link"
    if way != "name":
        target.symlink_to(old) if way == "symlink" else target.hardlink_to(old)
    with pytest.raises(InterruptedError):
        fs.get_file(name, target, callback=Interruption())
    assert old.read_bytes() == b"the only copy"
    fs.get(name, str(target))
    assert old.read_bytes() == data and target.samefile(old)
    assert (old.stat().st_mode & 0o777, os.getxattr(old, "user.sample")) == (0o640, b"7")
    assert set(tmp_path.iterdir()) == {old, target}


def test_a_download_to_a_descriptor_reaches_its_open_file(fs, container, tmp_path):
    fs.pipe(name := f"{container}/f", b"reads")
    with open(tmp_path / "output", "w+b") as output:
        fs.get_file(name, f"/dev/fd/{output.fileno()}")
        assert output.read() == b"reads"


@pytest.mark.parametrize("suffix", ["", "-other"])
def test_a_copy_of_a_tree_reads_one_cut(fs, container, suffix, monkeypatch):
    names = [f"tree/{number:03}" for number in range(3 if suffix else 300)]
    session = fs.session(container)
    session.put_many(dict.fromkeys(names, b"old"))
    settle = type(fs)._settle

    def change_the_source(*args):
        session.put_many(dict.fromkeys([names[0], names[-1]], b"new"))
        settle(*args)

    monkeypatch.setattr(type(fs), "_settle", change_the_source)
    fs.copy(f"{container}/tree", copy := f"{container}{suffix}/copy", recursive=True)
    assert session.get(names[-1]) == b"new"
    assert list(fs.cat(copy, recursive=True).values()) == [b"old"] * len(names)


@pytest.mark.parametrize("suffix", ["", "-other"])
def test_a_copy_of_a_fifo_is_one(fs, cluster, container, tmp_path, suffix):
    os.mkfifo(tmp_path / "fifo")
    cluster.run("arden", "cp", "-r", tmp_path, f"plait://{container}/tree")
    fs.copy(f"{container}/tree", f"{container}{suffix}/copy", recursive=True)
    assert fs.session(container + suffix).stat("copy/fifo").kind == "fifo"


def test_a_single_copy_refuses_a_file_that_a_directory_hides(cluster, container, tmp_path):
    fs = fsspec.filesystem("plait", config=str(cluster.config("arden")))
    fs.session(container).put_many({"a": b"file", "a/b": b"below"}.items())
    for copy, target in (fs.cp_file, f"{container}/copy"), (fs.get_file, str(tmp_path / "copy")):
        with pytest.raises(ValueError, match="both a file and a directory"):
            copy(f"{container}/a", target)


@pytest.mark.xfail(raises=pytest.fail.Exception, strict=True, reason="a known issue")
def test_a_copy_refuses_a_link_that_a_directory_hides(fs, container):
    session = fs.session(container)
    session.put("tree/target", b"file")
    session.symlink("target", "tree/a")
    session.put("tree/a/b", b"below")
    with pytest.raises(ValueError, match="and a directory"):
        fs.cp_file(f"{container}/tree/a", f"{container}/copy")
