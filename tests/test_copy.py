"""`plait cp`, and the same copies from Python."""

import hashlib
import json
import os
import pty
import shutil
import signal
import socket
import stat
import subprocess
import sys

import plait
import pytest
from harness import BINARY, PATIENCE, eventually, noise, paths
from mounts import mounted

# PLAIT_TEST_LARGE_MIB=5000 makes it a test of many gigabytes.
LARGE_MIB = int(os.environ.get("PLAIT_TEST_LARGE_MIB", 400))


@pytest.fixture
def tree(tmp_path):
    root = tmp_path / "my tree"
    for folder in "sub/deep", "empty", "many":
        (root / folder).mkdir(parents=True)
    for number in range(1500):
        (root / f"many/{number}").write_bytes(noise(number * 3, number))
    (root / "sub/deep/large").write_bytes(noise(5 << 20))
    for lines in 100, 500_000:
        (root / f"{lines}.tsv").write_text("".join(f"chr7\t{line}\n" for line in range(lines)))
    (root / os.fsdecode(b"odd \n\xff\x1b*")).write_text("odd")
    (root / "script").write_text("#!/bin/sh\n")
    (root / "script").chmod(0o750)
    (root / "link").symlink_to("sub/deep")
    (root / "dangling").symlink_to("/no/such/place")
    os.mkfifo(root / "fifo")
    os.utime(root / "script", ns=(0, 1_234_567_890_123_456_789))
    (root / "sub").chmod(0o550)
    return root


def describe(root):
    def entry(path):
        status = path.lstat()
        content = os.readlink(path) if path.is_symlink() else path.is_file() and path.read_bytes()
        return status.st_mode, status.st_mtime_ns, content

    below = [os.path.join(top, name) for top, folders, files in os.walk(root) for name in folders + files]
    return {os.path.relpath(path, root): entry(root / path) for path in [root, *below]}


def test_a_tree_survives_every_kind_of_copy(cluster, container, tree, tmp_path):
    first, second, third = f"plait://{container}/a", f"plait://{container}/b", f"plait://{container}-2/c/d"
    token = cluster.run("arden", "cp", "-r", "--token", tree, first).stdout
    cluster.run("brisk", "cp", "-r", "--after", token, first, second)
    cluster.run("brisk", "cp", "-r", first, second)
    cluster.run("brisk", "cp", "-r", second, third)
    cluster.run("brisk", "cp", "-r", third, tmp_path / "new/copy")
    assert describe(tmp_path / "new/copy") == describe(tree)


def test_python_copies_the_same_way(arden, brisk, tree, tmp_path):
    arden.upload(tree, "")
    brisk.wait_for(arden.token())
    brisk.download("", tmp_path / "copy")
    assert describe(tmp_path / "copy") | {".": None} == describe(tree) | {".": None}


def test_a_destination_that_exists_keeps_its_mode(arden, tmp_path):
    arden.mkdir("open", 0o777)
    tmp_path.chmod(0o700)
    arden.download("open", tmp_path)
    assert stat.S_IMODE(tmp_path.stat().st_mode) == 0o700


def test_single_files_go_into_directories(cluster, container, arden, tmp_path):
    (tmp_path / "f").write_text("x")
    (tmp_path / "out").mkdir()
    remote = f"plait://{container}"
    for src, dst in [
        ("f", remote),
        ("f", f"{remote}/d/"),
        ("f", f"{remote}/d/g"),
        (f"{remote}/d/g", f"{remote}/e/"),
        (f"{remote}/f", f"{remote}/e"),
        (f"{remote}/d/g", "out"),
        (f"{remote}/f", "out/h"),
    ]:
        cluster.run("arden", "cp", src, dst, cwd=tmp_path)
    assert paths(arden.list(recursive=True)) == ["d/f", "d/g", "e/f", "e/g", "f"]
    assert {file.name: file.read_text() for file in (tmp_path / "out").iterdir()} == {"g": "x", "h": "x"}
    for src, dst, message in [("out", remote, b"cp -r"), (remote, "z", b"cp -r"), ("f", "z", b"plait://")]:
        assert message in cluster.run("arden", "cp", src, dst, cwd=tmp_path, code=1).stderr


def test_a_pipe_that_is_named_is_written_through(cluster, container, arden, tmp_path):
    arden.put("f", b"data")
    arden.close()
    os.mkfifo(pipe := tmp_path / "pipe")
    with cluster.spawn("arden", "cp", f"plait://{container}/f", pipe) as copy:
        assert (pipe.read_bytes(), copy.wait(PATIENCE)) == (b"data", 0)
    assert pipe.is_fifo()


def test_a_download_never_writes_outside_its_destination(cluster, container, arden, tmp_path):
    (outside := tmp_path / "outside").mkdir()
    (copy := tmp_path / "copy").mkdir()
    (outside / "kept").write_text("kept")
    (copy / "old-dir").symlink_to(outside)
    (copy / "old-file").symlink_to(outside / "kept")
    arden.symlink(outside, "link")
    arden.put_many((name, b"new") for name in ["link/kept", "old-dir/kept", "old-file"])
    arden.put("program", b"", mode=0o6755)
    arden.close()
    refused = cluster.run("arden", "cp", "-r", f"plait://{container}", copy, code=1)
    assert b"2 files were not copied" in refused.stderr
    assert {file.name: file.read_text() for file in outside.iterdir()} == {"kept": "kept"}
    assert (copy / "old-file").read_text() == "new"
    assert stat.S_IMODE((copy / "program").stat().st_mode) == 0o755


@pytest.mark.parametrize("second", ["file", "dir", "link"])
@pytest.mark.parametrize("target", ["out/a", "out/a/", "mine"])
def test_a_download_follows_no_link_that_another_one_left(
    cluster, container, arden, tmp_path, second, target
):
    (outside := tmp_path / "outside").mkdir()
    (outside / "file").write_text("kept")
    (tmp_path / "mine").symlink_to("out/a")
    arden.put_many({"file": b"new", "dir/new": b"new"})
    arden.symlink("elsewhere", "link")
    for end in outside, outside / "file":
        arden.symlink(end, "first/a")
        arden.publish()
        shutil.rmtree(tmp_path / "out", ignore_errors=True)
        arden.download("first", tmp_path / "out")
        command = ["cp", "-r", "--delete", f"plait://{container}/{second}", target]
        with cluster.spawn("arden", *command, cwd=tmp_path) as copy:
            assert copy.wait(PATIENCE) == (0 if second == "link" and target != "out/a/" else 1)
        assert {file.name: file.read_text() for file in outside.iterdir()} == {"file": "kept"}


def test_a_download_follows_the_callers_own_link(cluster, container, arden, tmp_path):
    (real := tmp_path / "real").mkdir()
    (real / "old").write_text("old")
    (tmp_path / "folder").symlink_to(real)
    (tmp_path / "file").symlink_to(real / "old")
    arden.put_many({"f": b"f", "d/g": b"g"})
    arden.publish()
    for source, target in ("f", "folder"), ("d", "folder"), ("f", "file"):
        cluster.run("arden", "cp", "-r", f"plait://{container}/{source}", tmp_path / target)
    assert {file.name: file.read_text() for file in real.iterdir()} == {"f": "f", "g": "g", "old": "f"}


def test_a_download_does_not_wait_at_a_fifo_that_another_one_left(arden, tree, tmp_path):
    arden.upload(tree, "tree")
    arden.download("tree/fifo", tmp_path / "f")
    with pytest.raises(plait.LocalError, match="FIFO"):
        arden.download("tree/script", tmp_path / "f")


def test_a_copy_to_standard_output_keeps_its_place_in_a_log(cluster, container, arden, tmp_path):
    arden.put("f", b"two\n")
    arden.publish()
    job = [
        "sh",
        "-c",
        '{ echo one; "$@"; echo three; } > log',
        "sh",
        BINARY,
        "--config",
        cluster.config("arden"),
    ]
    subprocess.run([*job, "cp", f"plait://{container}/f", "/dev/stdout"], cwd=tmp_path, check=True)
    assert (tmp_path / "log").read_text() == "one\ntwo\nthree\n"


def test_a_merge_replaces_no_file_with_a_link_to_it(cluster, container, arden):
    arden.put("store/f", b"data")
    arden.symlink("../store/f", "links/f")
    arden.publish()
    cluster.run("arden", "cp", "-r", f"plait://{container}/links", f"plait://{container}/store", code=1)
    assert cluster.run("arden", "cat", f"{container}/store/f").stdout == b"data"


def test_what_cannot_be_copied_is_named_and_the_rest_is_copied(cluster, container, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    (tmp_path / "file").write_text("x")
    with socket.socket(socket.AF_UNIX) as listener:
        listener.bind("control")
    assert b"control" in cluster.run("arden", "cp", "-r", ".", f"plait://{container}", code=1).stderr
    assert cluster.run("arden", "ls", container).stdout == b"file\n"


def test_a_long_copy_shows_progress_on_a_terminal(cluster, container):
    screen, terminal = pty.openpty()
    environment = {**os.environ, "TERM": "xterm"}
    with cluster.spawn("arden", "put", "-", f"{container}/f", stderr=terminal, env=environment) as put:
        os.close(terminal)
        put.stdin.write(noise(2 << 20))
        shown = b""
        while b"2.0 MiB" not in shown:
            shown += os.read(screen, 4096)
        put.stdin.close()
        assert put.wait(PATIENCE) == 0
    os.close(screen)


def peak_mib(*command):
    """Runs a command from a small process, because a child's peak starts at its parent's size."""
    script = "import resource as r, subprocess as s, sys; s.run(sys.argv[1:], check=True); "
    script += "print(r.getrusage(r.RUSAGE_CHILDREN).ru_maxrss)"
    return int(subprocess.check_output([sys.executable, "-c", script, *command])) / 1024


def digest(path):
    with path.open("rb") as file:
        return hashlib.file_digest(file, "sha256").digest()


def test_a_large_file_streams_in_bounded_memory(new_cluster, tmp_path):
    cluster = new_cluster("--sites=arden", "--nodes=2")
    original, copy, block = tmp_path / "original", tmp_path / "copy", noise(1 << 20)
    with original.open("wb") as file:
        for number in range(LARGE_MIB):
            file.write(b"%08d" % number + block[8:])
    expected, command = digest(original), [BINARY, "--config", cluster.config("arden")]
    script = f"import plait, sys; s = plait.connect({str(cluster.config('arden'))!r}, 'c')\n"
    script += "with open(sys.argv[1], 'wb') as file: file.writelines(s.chunks('f'))"
    peaks = [peak_mib(*command, "put", original, "c/f")]
    original.unlink()
    for download in [*command, "cp", "plait://c/f", copy], [sys.executable, "-c", script, copy]:
        peaks.append(peak_mib(*download))
        assert digest(copy) == expected
        copy.unlink()
    print("peak MiB of put, cp and chunks:", peaks)
    assert max(peaks) < 200


def test_metadata_travels_as_extended_attributes(cluster, container, arden, tree, tmp_path):
    values = {"user.sample": b"NA12878", "user.digest": b"\xff\x00"}
    marked = ["", "script", "empty", "sub/deep/large"]
    for name in marked:
        for key, value in values.items():
            os.setxattr(tree / name, key, value)
    (tree / "script").chmod(0o400)
    cluster.run("arden", "cp", "-r", tree, f"plait://{container}/a")
    cluster.run("arden", "cp", "-r", f"plait://{container}/a", f"plait://{container}-2/a")
    assert not cluster.run("arden", "cp", "-r", f"plait://{container}-2/a", tmp_path / "copy").stderr
    for path in (tmp_path / "copy" / name for name in marked):
        assert {key: os.getxattr(path, key) for key in os.listxattr(path) if "user." in key} == values

    arden.put("f", b"data", {"k" * 300: "no attribute has so long a name", "short": "kept"})
    arden.close()
    done = cluster.run("arden", "cp", f"plait://{container}/f", tmp_path, code=1)
    assert b"metadata was not copied" in done.stderr
    assert ((tmp_path / "f").read_bytes(), os.getxattr(tmp_path / "f", "user.short")) == (b"data", b"kept")
    cluster.run("arden", "cp", "--lose-metadata", f"plait://{container}/f", tmp_path)
    with cluster.connect("arden", container) as session:
        with pytest.raises(plait.LocalError, match="metadata was not copied"):
            session.download("f", tmp_path / "f")
        session.download("f", tmp_path / "f", lose_metadata=True)


@pytest.mark.parametrize("source", ["d", "d/f"])
def test_a_download_removes_what_a_killed_one_left_and_nothing_of_a_live_one(
    cluster, container, arden, tmp_path, source
):
    arden.truncate("huge", 1 << 50)
    arden.put("d/f", b"x")
    arden.publish()

    def left():
        cluster.run("arden", "cp", "-r", f"plait://{container}/{source}", tmp_path)
        return len(list(tmp_path.glob(".plait-partial-*")))

    with cluster.spawn("arden", "cp", f"plait://{container}/huge", tmp_path) as download:
        eventually(lambda: any(tmp_path.glob(".plait-partial-*")))
        assert left() == 1
        download.kill()
        download.wait()
    assert left() == 0


def test_nothing_becomes_more_open_than_it_or_what_it_replaces_was(cluster, container, arden, tmp_path):
    for name, mode in {"private": 0o600, "public/f": 0o644, "closed/f": 0o640}.items():
        (tmp_path / name).parent.mkdir(exist_ok=True)
        (tmp_path / name).write_text("x")
        (tmp_path / name).chmod(mode)
    (tmp_path / "public").chmod(0o755)
    arden.put_many([("public", b"x")])
    arden.mkdir("dir", 0o700)
    for name in "piped-over", "put-over", "copied-over", "shared-over", "dir/f":
        arden.put(name, b"old", mode=0o600)
    arden.close()
    remote = f"plait://{container}"
    for umask, *command in [
        (0o022, "put", "private", f"{remote}/put"),
        (0o022, "append", "private", f"{remote}/appended"),
        (0o077, "put", "-", f"{remote}/piped"),
        (0o077, "append", "-", f"{remote}/pipe-appended"),
        (0o022, "put", "-", f"{remote}/piped-over"),
        (0o022, "put", "public/f", f"{remote}/put-over"),
        (0o022, "cp", "public/f", f"{remote}/copied-over"),
        (0o022, "cp", f"{remote}/public", f"{remote}/shared-over"),
        (0o022, "cp", "-r", "public", f"{remote}/dir"),
        (0o022, "cp", f"{remote}/public", "closed/f"),
    ]:
        cluster.run("arden", *command, input=b"x", cwd=tmp_path, umask=umask)
    modes = {it.path: it.mode for it in cluster.connect("arden", container).list(recursive=True)}
    assert (modes.pop("public"), modes.pop("dir"), len(modes)) == (0o644, 0o700, 9)
    assert modes == dict.fromkeys(modes, 0o600)
    assert stat.S_IMODE((tmp_path / "closed/f").stat().st_mode) == 0o640


def test_zeros_are_downloaded_as_holes(arden, tmp_path):
    arden.write_at("f", 20 << 20, b"middle")
    arden.truncate("f", 40 << 20)
    arden.download("f", tmp_path / "f")
    assert (tmp_path / "f").read_bytes() == arden.get("f")
    assert (tmp_path / "f").stat().st_blocks * 512 < 4 << 20


@pytest.mark.parametrize("number", [signal.SIGINT, signal.SIGTERM, signal.SIGHUP])
def test_an_interrupted_download_leaves_only_whole_files(cluster, container, arden, tmp_path, number):
    arden.mkdir("d/private", 0o700)
    for name in "abc":
        arden.truncate(f"d/private/{name}", 1 << 50)
    arden.close()
    command = ["cp", "-r", f"plait://{container}/d", tmp_path]
    with cluster.spawn("arden", *command, preexec_fn=lambda: signal.signal(number, signal.SIG_DFL)) as copy:
        eventually(lambda: len(list(tmp_path.glob("private/.plait-partial-*"))) == 3)
        copy.send_signal(number)
        assert copy.wait(PATIENCE) == -number
    assert list(tmp_path.rglob("*")) == [tmp_path / "private"]
    assert stat.S_IMODE((tmp_path / "private").stat().st_mode) == 0o700


def test_a_failure_that_shows_only_at_close_fails_the_download(cluster, container, arden, tmp_path):
    """A mount of a container that is over its quota reports that as NFS does."""
    source = cluster.connect("arden", f"{container}-source")
    source.put("f", noise(100_000))
    source.close()
    cluster.admin("quota", container, "--bytes", "10kB")
    arden.put("f", b"the good copy")
    arden.close()
    with mounted(cluster, "arden", container, tmp_path, code=1) as root:
        assert b"uota" in cluster.run("arden", "cp", f"plait://{container}-source/f", root, code=1).stderr
        assert {file.name: file.read_bytes() for file in root.iterdir()} == {"f": b"the good copy"}
        printing = ["sh", "-c", 'exec "$@" > printed', "sh", BINARY, "--config", cluster.config("arden")]
        cat = subprocess.run([*printing, "cat", f"{container}-source/f"], cwd=root, capture_output=True)
        assert cat.returncode == 1 and b"uota" in cat.stderr


def test_a_directorys_mtime_is_kept_by_a_copy_and_then_follows_its_entries(cluster, container, tmp_path):
    def mtimes():
        shown = [
            cluster.run("arden", *it).stdout for it in (["stat", "--json", top], ["ls", "--json", container])
        ]
        cluster.run("arden", "cp", "-r", top, (copy := tmp_path / "copies/d"))
        mtime = copy.stat().st_mtime_ns
        shutil.rmtree(copy)
        return {mtime, *(json.loads(text)["mtime_ns"] for text in shown)}

    (tmp_path / "d").mkdir()
    (tmp_path / "d/old").touch()
    os.utime(tmp_path / "d", ns=(0, 10**18))
    cluster.run("arden", "cp", "-r", tmp_path / "d", top := f"plait://{container}/d")
    assert mtimes() == {10**18}
    cluster.run("arden", "put", "-", f"{top}/new")
    (mtime,) = mtimes()
    assert 0 < mtime - cluster.connect("arden", container).stat("d/new").mtime_ns < 512


def test_a_download_does_not_take_a_directorys_name_for_a_files(arden, tmp_path):
    arden.put("f", b"new")
    (tmp_path / "f").write_bytes(b"old")
    with pytest.raises(plait.LocalError):
        arden.download("f", f"{tmp_path}/f/")
    assert (tmp_path / "f").read_bytes() == b"old"
