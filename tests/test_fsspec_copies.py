"""fsspec's `get` and `copy` give whole files of the right kind, from one cut."""

import multiprocessing
import os
import shutil
import signal
import subprocess
import sys

import fsspec
import pytest
from fsspec.callbacks import Callback
from harness import noise
from pyarrow.fs import FSSpecHandler, PyFileSystem, SubTreeFileSystem, copy_files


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


DOWNLOAD = """
import os, resource, signal, sys, fsspec

class Limit(fsspec.Callback):
    def relative_update(self, inc):
        self.value += inc
        if self.value == self.size:  # From now on, a write of the file's second half fails or kills.
            signal.signal(signal.SIGXFSZ, getattr(signal, sys.argv[4]))
            resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
            resource.setrlimit(resource.RLIMIT_FSIZE, (self.size // 2,) * 2)

fsspec.filesystem("plait", config=sys.argv[1]).get_file(*sys.argv[2:4], callback=Limit())
"""


@pytest.mark.parametrize("names, action", [(1, "SIG_DFL"), (1, "SIG_IGN"), (2, "SIG_IGN")])
def test_a_downloads_last_step_leaves_a_whole_file(fs, cluster, container, tmp_path, names, action):
    fs.pipe(name := f"{container}/f", data := noise(1 << 20))
    (old := tmp_path / "old").write_bytes(b"the only copy")
    if names == 2:
        (tmp_path / "link").hardlink_to(old)
    done = subprocess.run([sys.executable, "-c", DOWNLOAD, cluster.config("arden"), name, old, action])
    assert old.read_bytes() == (b"the only copy" if done.returncode else data)


def interrupt(*_):
    raise KeyboardInterrupt


def kill(*_):
    os.kill(os.getpid(), signal.SIGKILL)


@pytest.mark.parametrize("fault", [interrupt, kill])
def test_a_download_into_a_linked_file_ends_whole_or_stays_beside_it(fs, container, tmp_path, fault):
    fs.pipe(name := f"{container}/f", b"new bytes")
    (old := tmp_path / "old").write_bytes(b"the only copy")
    (tmp_path / "link").hardlink_to(old)
    copy = shutil.copyfileobj

    def copy_some(source, target):
        shutil.copyfileobj = copy
        target.write(source.read(3))
        target.flush()
        fault()

    def download():
        shutil.copyfileobj = copy_some
        fs.get_file(name, old)

    child = multiprocessing.get_context("fork").Process(target=download)
    child.start()
    child.join()
    assert child.exitcode
    left = old.read_bytes(), [it.read_bytes() for it in tmp_path.glob(".plait-*")]
    assert left == ((b"new bytes", []) if fault is interrupt else (b"new only copy", [b"new bytes"]))


def test_a_download_reaches_a_file_that_is_open(fs, container, tmp_path):
    fs.pipe(name := f"{container}/f", data := noise(1 << 20))
    with open(tmp_path / "output", "w+b") as output:
        os.pwrite(output.fileno(), b"after a hole", 1 << 19)
        fs.get_file(name, output.name)
        assert output.read() == data


ARROW_COPY = """
import sys, {}, fsspec
from pyarrow.fs import FSSpecHandler, PyFileSystem, SubTreeFileSystem, copy_files

def refuse(file):
    raise plait.QuotaError("no room")

plait.filesystem._outputs.WriteFile._save = refuse
config, container, tree = sys.argv[1:]
fs = fsspec.filesystem("plait", config=config)
for target in fs, SubTreeFileSystem(container, PyFileSystem(FSSpecHandler(fs))):
    for source, name in (tree, "tree"), (tree + "/f", "file"):
        for use_threads in True, False:
            try:
                copy_files(source, container + "/" + name, None, target, use_threads=use_threads)
            except plait.QuotaError:
                print("raised")
"""


@pytest.mark.parametrize("imports", ["pyarrow.fs, plait.filesystem", "plait.filesystem, pyarrow.fs"])
def test_pyarrows_copy_raises_the_error_of_a_close(cluster, container, tmp_path, imports):
    (tmp_path / "f").write_bytes(b"calls")
    command = [sys.executable, "-c", ARROW_COPY.format(imports), cluster.config("arden"), container, tmp_path]
    done = subprocess.run(command, capture_output=True, text=True)
    assert done.stdout.split() == ["raised"] * 8, done.stderr


@pytest.mark.parametrize("use_threads", [True, False])
def test_pyarrows_copy_within_plait_keeps_modes_or_raises(fs, container, use_threads):
    session = fs.session(container)
    session.put("in/key", b"secret", mode=0o600, meta={"owner": "kim"})
    session.put("file", b"in the way")
    tree = SubTreeFileSystem(container, PyFileSystem(FSSpecHandler(fs)))
    copy_files("in", "out", tree, tree, use_threads=use_threads)
    assert (session.stat("out/key").mode, session.stat("out/key").meta) == (0o600, {"owner": "kim"})
    with pytest.raises(NotADirectoryError):
        copy_files("in/key", "file/key", tree, tree, use_threads=use_threads)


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


@pytest.mark.parametrize("target", ["target", "nowhere"])
def test_a_copy_refuses_a_link_that_a_directory_hides(fs, container, tmp_path, target):
    session = fs.session(container)
    session.put("tree/target", b"file")
    session.symlink(target, "tree/a")
    session.put("tree/a/b", b"below")
    with pytest.raises(ValueError, match="and a directory"):
        fs.cp_file(f"{container}/tree/a", f"{container}/copy")
    for copy, to in (fs.copy, f"{container}/copy"), (fs.get, str(tmp_path / "copy")):
        with pytest.raises(ValueError, match="and a directory"):
            copy(f"{container}/tree", to, recursive=True)
    assert fs.find(container) == [f"{container}/tree/a/b", f"{container}/tree/target"]
