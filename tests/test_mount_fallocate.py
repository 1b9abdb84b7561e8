"""`fallocate` in a mount: it only ever lengthens a file."""

import errno
import os
import subprocess

import pytest
from harness import eventually
from mounts import mounted, opened

MIB = 1 << 20


@pytest.mark.parametrize("flags", [os.O_RDWR, os.O_WRONLY, os.O_WRONLY | os.O_APPEND])
def test_preallocating_lengthens_a_file_and_changes_no_byte(mount, flags):
    one, other = mount(), mount()
    (one / "f").write_bytes(b"header")
    with opened(one / "f", flags) as file:
        for offset, length, size in (0, 3, 6), (2, MIB - 2, MIB), (0, 100, MIB):
            os.posix_fallocate(file, offset, length)
            assert os.fstat(file).st_size == size
    assert (other / "f").read_bytes() == b"header".ljust(MIB, b"\0")


def test_preallocating_spares_what_another_site_has_written_unseen(new_cluster, tmp_path):
    cluster = new_cluster("--sites", "arden,brisk")
    with cluster.connect("brisk", "c") as far:
        far.put_many({"within": b"", "beyond": b""})
        with mounted(cluster, "arden", "c", tmp_path, "--after", far.token()) as top:
            cluster.dev("partition", "arden")
            far.write_at("within", 0, b"x" * 20_000)
            far.write_at("beyond", 0, b"x" * 30_000)
            for name in "within", "beyond":
                with opened(top / name) as file:
                    os.posix_fallocate(file, 0, 20_000)
            cluster.dev("heal")
            far.wait_for(os.getxattr(top, "user.plait.token").decode())
        assert far.get_many(["within", "beyond"]) == [b"x" * 20_000, b"x" * 30_000]


def test_a_preallocated_file_can_be_filled_renamed_and_unlinked(mount):
    top = mount()
    with opened(top / "part") as file:
        os.posix_fallocate(file, 0, 10)
        os.write(file, b"abc")
        (top / "part").rename(top / "f")
        assert (top / "f").read_bytes() == b"abc" + bytes(7)
        (top / "f").unlink()
        os.posix_fallocate(file, 0, 12)
        assert os.pread(file, 20, 0) == b"abc" + bytes(9)


@pytest.mark.parametrize(
    "mode, works", [("--keep-size", True), ("--punch-hole", False), ("--zero-range", False)]
)
def test_another_mode_changes_nothing(mount, mode, works):
    (path := mount() / "f").write_bytes(b"kept")
    done = subprocess.run(["fallocate", mode, "--length", "100", path], capture_output=True)
    assert (done.returncode == 0, b"supported" in done.stderr) == (works, not works)
    assert path.read_bytes() == b"kept"


def test_preallocating_more_than_fits_fails_and_stops_nothing(cluster, container, mount):
    eventually(lambda: b"all 9 nodes" in cluster.admin("quota", container, "--bytes", "1MiB").stdout)
    with opened((top := mount()) / "f") as file:
        with pytest.raises(OSError, check=lambda error: error.errno == errno.ENOSPC):
            os.posix_fallocate(file, 0, 2 * MIB)
        os.write(file, b"small")
    assert (top / "f").read_bytes() == b"small"
