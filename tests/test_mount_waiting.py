"""What a mount waits for: files that another mount has closed, and tokens."""

import errno
import os
import subprocess

import pytest
from harness import PATIENCE, eventually, noise
from mounts import mounted, opened

ROUNDS = 40


def create(path, data):
    with open(path, "xb") as file:
        file.write(data)


def create_slowly(path, data):
    with open(path, "xb", buffering=0) as file:
        os.fsync(file.fileno())
        file.write(data)


def rename(path, data):
    path.with_suffix(".part").write_bytes(data)
    path.with_suffix(".part").rename(path)


def link(path, data):
    path.with_suffix(".part").write_bytes(data)
    os.link(path.with_suffix(".part"), path)


def overwrite(path, data):
    with opened(path, os.O_WRONLY | os.O_CREAT) as file:
        os.write(file, data)


@pytest.mark.parametrize("write", [create, create_slowly, rename, link, overwrite])
def test_a_new_file_opens_whole_in_another_mount_at_once(mount, write):
    writer, reader = mount(), mount()
    for number in range(ROUNDS):
        name, data = f"{number}/out", noise(3000, number)
        assert not (reader / name).exists()
        (writer / name).parent.mkdir()
        assert not (reader / name).exists()
        write(writer / name, data)
        assert (reader / name).read_bytes() == data


@pytest.mark.parametrize("write", [rename, overwrite, lambda path, data: path.write_bytes(data)])
def test_a_changed_file_opens_whole_even_while_the_old_one_is_open(mount, write):
    writer, reader = mount(), mount()
    create(writer / "out", b"first")
    for number in range(ROUNDS):
        with open(reader / "out", "rb"):
            write(writer / "out", data := noise(3000 + number, number))
            assert (reader / "out").read_bytes() == data


def test_files_close_while_most_nodes_are_down(new_cluster, tmp_path):
    cluster, down = new_cluster("--sites=arden", "--nodes=5"), ["arden-0", "arden-1", "arden-2"]
    with mounted(cluster, "arden", "test", tmp_path / "m", "--timeout=15") as top:
        files = [os.open(top / str(name), os.O_WRONLY | os.O_CREAT | os.O_TRUNC) for name in range(ROUNDS)]
        for file in files:
            os.fsync(file)
        cluster.kill(*down)
        for file in files:
            os.close(file)
        for node in down:
            cluster.dev("start", node)
        eventually(lambda: cluster.run("arden", "health", code=None).returncode == 0)
        assert len(os.listdir(top)) == ROUNDS


@pytest.mark.parametrize("options", [[], ["--read-only"]])
def test_a_standing_mount_waits_for_a_token_and_then_shows_what_it_names(mount, brisk, options):
    top = mount("arden", *options)
    for number in range(5):
        assert sorted(os.listdir(top)) == [str(before) for before in range(number)]
        brisk.put(str(number), b"new")
        assert os.getxattr(top, f"user.plait.after.{brisk.token()}") == b""
    with pytest.raises(OSError) as failure:
        os.getxattr(top, "user.plait.after.nonsense")
    assert failure.value.errno == errno.EINVAL


def test_a_wait_for_a_token_lasts_while_its_data_arrives_and_no_longer(new_cluster, tmp_path):
    cluster = new_cluster("--sites=arden,brisk", "--rtt=20")
    cluster.admin("cap", "arden", "brisk", "8")
    # Twelve seconds at the cap, for which a step that only read it is held back.
    (uploader := cluster.connect("arden")).put("large", noise(12 << 20))
    (step := cluster.connect("arden", after=uploader.token())).put("result", b"done")
    options = "--timeout=6", "test/result"
    with (
        mounted(cluster, "brisk", "test", tmp_path / "m", options[0]) as top,
        cluster.spawn("brisk", "cat", "--after", step.token(), *options, stderr=subprocess.PIPE) as reader,
    ):
        os.getxattr(top, f"user.plait.after.{step.token()}")
        assert (top / "result").read_bytes() == b"done"
        output, messages = reader.communicate(timeout=PATIENCE)
        assert output == b"done" and b"data is arriving" in messages

        cluster.dev("partition", "brisk")
        step.put("result", b"cut off")
        with pytest.raises(OSError) as failure:
            os.getxattr(top, f"user.plait.after.{step.token()}")
        assert failure.value.errno == errno.ETIMEDOUT
        assert (
            b"none of them arrived"
            in cluster.run("brisk", "cat", "--after", step.token(), *options, code=None).stderr
        )
