"""What a mount waits for: files that another mount has closed, and tokens."""

import errno
import os
import subprocess

import plait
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
def test_listings_and_stat_show_what_another_mount_has_just_done(mount, write):
    writer, reader = mount(), mount()
    for number in range(ROUNDS // 4):
        name = str(number)
        (writer / name).mkdir()
        assert name in os.listdir(reader)
        assert os.listdir(reader / name) == []
        before = (reader / name).stat().st_mtime_ns
        write(writer / name / "out", b"old")
        assert (reader / name).stat().st_mtime_ns > before
        assert sorted(os.listdir(reader / name)) == sorted(os.listdir(writer / name))
        assert (reader / name / "out").stat().st_size == 3
        overwrite(writer / name / "out", b"longer")
        assert (reader / name / "out").stat().st_size == 6
        (writer / name / "out").unlink()
        assert "out" not in os.listdir(reader / name)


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


def append(path, data):
    with open(path, "ab") as file:
        file.write(data)


def rounds(mount):
    """One new directory after another as two mounts show it, with a file `f` that both have read."""
    tops = mount(), mount()
    for number in range(ROUNDS):
        first, second = (top / str(number) / "dir" for top in tops)
        first.mkdir(parents=True)
        create(first / "f", b"old")
        assert (second / "f").read_bytes() == b"old"
        yield first, second


@pytest.mark.parametrize("move", [os.rename, os.link])
@pytest.mark.parametrize("write, expected", [(append, b"oldnew"), (overwrite, b"new"), (rename, b"new")])
def test_a_new_name_has_what_another_mount_has_just_closed(mount, move, write, expected):
    for first, second in rounds(mount):
        write(first / "f", b"new")
        move(second / "f", second / "g")
        assert (second / "g").read_bytes() == (first / "g").read_bytes() == expected


def test_a_rename_takes_along_what_another_mount_has_just_synced(cluster, container, mount, tmp_path):
    second = mount()
    with mounted(cluster, "arden", container, tmp_path / "m") as first:
        for number in range(ROUNDS):
            create(first / "f", b"old")
            assert (second / "f").read_bytes() == b"old"
            file = os.open(first / "f", os.O_WRONLY | os.O_APPEND)
            try:
                os.write(file, b"new")
                os.fsync(file)
                os.rename(second / "f", second / str(number))
                assert (second / str(number)).read_bytes() == b"oldnew"
            finally:
                os.close(file)


def test_a_rename_takes_along_the_mode_that_another_mount_has_just_set(mount):
    for first, second in rounds(mount):
        os.chmod(first / "f", 0o600)
        os.rename(second / "f", second / "g")
        assert (second / "g").stat().st_mode & 0o777 == 0o600


def test_a_directory_moves_with_the_files_that_another_mount_has_just_closed(mount):
    for first, second in rounds(mount):
        create(first / "g", b"new")
        os.rename(second, second.with_name("moved"))
        assert (first.with_name("moved") / "g").read_bytes() == b"new"
        assert os.listdir(second.parent) == ["moved"]


def test_a_directory_moves_whole_while_a_node_is_down(new_cluster, tmp_path):
    cluster = new_cluster("--sites=arden", "--nodes=3")
    with (
        mounted(cluster, "arden", "test", tmp_path / "a") as first,
        mounted(cluster, "arden", "test", tmp_path / "b") as second,
    ):
        cluster.kill("arden-0")
        for number in range(5):
            (first / "dir").mkdir()
            create(first / "dir/f", b"new")
            os.rename(second / "dir", second / str(number))
            assert (first / str(number) / "f").read_bytes() == b"new"


@pytest.mark.parametrize("write", [append, create, link])
@pytest.mark.parametrize("remove", [os.unlink, lambda path: path.rename(path.with_name("g"))])
def test_a_name_that_another_mount_has_just_freed_takes_a_new_file(mount, remove, write):
    for first, second in rounds(mount):
        remove(first / "f")
        write(second / "f", b"new")
        assert (first / "f").read_bytes() == b"new"


def test_a_directory_that_another_mount_has_just_removed_can_be_made(mount):
    for first, second in rounds(mount):
        (first / "f").unlink()
        first.rmdir()
        second.mkdir()


@pytest.mark.parametrize("name", ["f", "new"])
@pytest.mark.parametrize("write", [append, create, lambda path, data: path.write_bytes(data)])
def test_nothing_is_written_into_a_directory_that_another_mount_has_just_moved(mount, write, name):
    for first, second in rounds(mount):
        first.rename(first.with_name("moved"))
        with pytest.raises(FileNotFoundError):
            write(second / name, b"new")


def test_a_file_opens_in_the_directory_that_another_mount_has_just_swapped_in(mount):
    for first, second in rounds(mount):
        (staged := first.with_name("staged")).mkdir()
        create(staged / "f", b"new")
        first.rename(first.with_name("before"))
        staged.rename(first)
        assert (second / "f").read_bytes() == b"new"


def test_a_symlink_that_another_mount_has_just_replaced_leads_to_its_new_target(mount):
    for first, second in rounds(mount):
        create(first / "g", b"new")
        for target, data in ("f", b"old"), ("g", b"new"):
            (first / "staged").symlink_to(target)
            (first / "staged").rename(first / "current")
            assert (second / "current").read_bytes() == data


def test_truncation_by_path_follows_and_reaches_another_mount(mount):
    for first, second in rounds(mount):
        rename(first / "f", b"new")
        os.truncate(second / "f", 1)
        assert (first / "f").read_bytes() == b"n"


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


def test_directories_move_and_go_while_a_write_at_the_site_waits_for_another(new_cluster, tmp_path):
    cluster = new_cluster("--sites=arden,brisk", "--mbit=2")
    with cluster.connect("brisk") as far:
        far.put_many({"large": noise(20 << 20), "marker": b""})
    early = plait.connect(cluster.config("arden"), "test", early=True)
    eventually(lambda: early.exists("marker"))
    early.put("held", b"")
    early.abort()
    cluster.dev("partition", "brisk")
    with mounted(cluster, "arden", "test", tmp_path / "m") as top:
        (top / "old").mkdir()
        (top / "old").rename(top / "new")
        assert os.listdir(top) == ["new"]
        (top / "new").rmdir()


def test_a_directory_is_removed_only_if_other_mounts_have_left_it_empty(mount):
    first, second = mount(), mount()
    for number in range(ROUNDS):
        (second / str(number)).mkdir()
        (file := first / str(number) / "f").write_bytes(b"data")
        with pytest.raises(OSError, match="not empty"):
            (second / str(number)).rmdir()
        file.unlink()
        (second / str(number)).rmdir()
