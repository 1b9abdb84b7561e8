"""Every mount counts the names that a file has now, and a quota counts its bytes once."""

import os
import subprocess

import pytest
from harness import eventually
from mounts import mounted


def test_another_mount_counts_each_link_and_removal_at_once(mount):
    """GNU `sem` counts its holders in this way."""
    one, two = mount(), mount()
    (one / "id").touch()
    (one / "first").touch()
    for number in range(10):
        assert (two / "id").stat().st_nlink == 1
        os.link(one / "id", one / f"a{number}")
        assert (two / "id").stat().st_nlink == 2
        os.link(one / f"a{number}", one / f"b{number}")
        assert (two / "id").stat().st_nlink == 3
        assert (two / "id").samefile(two / f"a{number}")
        (one / f"a{number}").unlink()
        assert (two / "id").stat().st_nlink == 2
        (one / "first").rename(one / f"b{number}")
        assert (two / "id").stat().st_nlink == 1
        (one / f"b{number}").rename(one / "first")


@pytest.mark.parametrize("is_snapshot", [False, True])
def test_an_archive_from_a_new_mount_keeps_the_links(cluster, container, mount, arden, tmp_path, is_snapshot):
    (top := mount()).joinpath("d").mkdir()
    (top / "a").write_text("data")
    os.link(top / "a", top / "d/b")
    os.link(top / "a", top / "c")
    arden.wait_for(os.getxattr(top, "user.plait.token").decode())
    if is_snapshot:
        arden.create_snapshot("kept")
    name = f"{container}@kept" if is_snapshot else container
    with mounted(cluster, "arden", name, tmp_path / "later") as later:
        assert (later / "c").stat().st_nlink == 3
        subprocess.run(["cp", "-a", later, tmp_path / "copy"], check=True)
    assert {(tmp_path / "copy" / name).stat().st_nlink for name in ("a", "d/b", "c")} == {3}


@pytest.mark.parametrize("kept", [[0], [39], [0, 1, 20, 39], range(33, 40)], ids=str)
def test_a_file_that_had_forty_names_can_be_changed_once_few_are_left(mount, arden, kept):
    tops = [mount(), mount()]
    (tops[0] / "0").write_text("old")
    for day in range(1, 40):
        os.link(tops[day % 2] / str(day - 1), tops[day % 2] / str(day))
    with pytest.raises(OSError, match="Too many links"):
        (mount() / "39").chmod(0o600)
    arden.wait_for(arden.site_token())
    arden.delete_many([str(day) for day in range(40) if day not in kept])
    later = mount("arden", "--after", arden.token())
    with open(later / str(kept[-1]), "a") as file:
        file.write(" new")
    found = {((top / str(day)).read_text(), (top / str(day)).stat().st_nlink) for top in tops for day in kept}
    assert found == {("old new", len(kept))}


def test_a_quota_counts_the_bytes_of_a_linked_file_once(cluster, container, tmp_path):
    def is_used(size):
        space = os.statvfs(top)
        return (space.f_blocks - space.f_bavail) * space.f_frsize == size

    unit = 1 << 18
    cluster.admin("quota", container, "--bytes", str(5 * unit), "--files", "none")
    with mounted(cluster, "arden", container, tmp_path / "top", code=1) as top:
        (top / "input").write_bytes(os.urandom(3 * unit))
        for job in range(8):
            os.link(top / "input", top / f"staged{job}")
        with open(top / "staged0", "ab") as file:
            file.write(os.urandom(unit))
        eventually(lambda: is_used(4 * unit))
        with pytest.raises(OSError, match="quota"):
            (top / "other").write_bytes(os.urandom(2 * unit))
        (top / "other").unlink(missing_ok=True)
        (top / "input").unlink()
        (top / "small").write_bytes(bytes(unit // 2))
        eventually(lambda: is_used(4 * unit + unit // 2))
