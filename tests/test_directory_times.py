"""A directory's mtime changes with its entries, in whatever order they arrive."""

import os

import pytest
from harness import PATIENCE, eventually
from mounts import mounted

LATE = {
    "create": lambda session: session.put("d/late", b""),
    "delete": lambda session: session.delete("d/0"),
    "rename": lambda session: session.rename("d/0", "d/moved"),
    "subdirectory": lambda session: session.put("d/sub/f", b""),
}


@pytest.mark.parametrize("files", [1, 3000])
@pytest.mark.parametrize("change", LATE)
def test_a_change_that_arrives_after_a_later_one_moves_the_mtime(new_cluster, tmp_path, change, files):
    cluster = new_cluster("--sites=arden,brisk")
    arden, brisk = cluster.connect("arden"), cluster.connect("brisk")
    arden.put_many((f"d/{number}", b"") for number in range(files))
    brisk.wait_for(arden.token(), PATIENCE)
    with mounted(cluster, "arden", "test", tmp_path, "--after", arden.token()) as top:
        cluster.dev("partition", "arden")
        (top / "d").stat()
        LATE[change](brisk)
        (top / "d/own").write_text("later")
        (top / "target").write_text("built from d")
        arden.wait_for(os.getxattr(top, "user.plait.token").decode(), PATIENCE)
        before, names = arden.stat("d").mtime_ns, sorted(os.listdir(top / "d"))
        assert (top / "d").stat().st_mtime_ns == before < (built := (top / "target").stat().st_mtime_ns)

        cluster.dev("heal")
        eventually(lambda: sorted(os.listdir(top / "d")) != names, "the change to arrive")
        assert (shown := (top / "d").stat().st_mtime_ns) > built
        arden.wait_for(brisk.token(), PATIENCE)
        brisk.wait_for(arden.token(), PATIENCE)
        assert brisk.stat("d").mtime_ns == arden.stat("d").mtime_ns != before
        assert (top / "d").stat().st_mtime_ns == shown


def test_a_mounts_own_changes_give_the_mtime_that_others_see(mount, arden):
    (folder := mount() / "d").mkdir()
    for change in [
        (folder / "a").touch,
        (folder / "sub").mkdir,
        (folder / "sub/f").touch,
        lambda: (folder / "link").symlink_to("a"),
        lambda: (folder / "a").write_text("again"),
        lambda: (folder / "hard").hardlink_to(folder / "a"),
        lambda: (folder / "a").rename(folder / "b"),
        (folder / "b").unlink,
        (folder / "sub/f").unlink,
        (folder / "sub").rmdir,
        lambda: os.utime(folder, ns=(0, 10**18)),
    ]:
        change()
        shown = folder.stat().st_mtime_ns
        arden.wait_for(os.getxattr(folder.parent, "user.plait.token").decode(), PATIENCE)
        assert shown == arden.stat("d").mtime_ns
        arden.put("elsewhere", os.urandom(8))
        eventually(
            lambda: (
                (folder.parent / "elsewhere").exists()
                and (folder.parent / "elsewhere").read_bytes() == arden.get("elsewhere")
            )
        )
        assert shown == folder.stat().st_mtime_ns


def test_a_new_mount_gives_make_nothing_to_do(mount, arden):
    arden.put("d/f", b"")
    arden.put("target", b"built from d")
    top = mount("arden", "--after", arden.token())
    assert (top / "d").stat().st_mtime_ns <= (top / "target").stat().st_mtime_ns
