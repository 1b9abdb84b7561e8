"""What the mount leaves to the kernel, and a device that someone else has mounted."""

import os
import subprocess
from concurrent.futures import ThreadPoolExecutor

from harness import PATIENCE, eventually
from mounts import mounted_device, opened


def test_the_size_from_a_look_up_does_not_outlast_a_newer_marker(mount, arden):
    top, rounds = mount(), 500

    def grow(times):
        for _ in range(times):
            arden.append("data", b"x")
            arden.append("marker", b"x")

    grow(1)
    eventually((top / "marker").exists)
    with ThreadPoolExecutor(1) as pool:
        growing, seen = pool.submit(grow, rounds), 0
        while seen <= rounds:
            assert not (growing.done() and growing.exception())
            # This looks the file up, and does not tell the mount that it is open.
            with opened(top / "data", os.O_PATH) as data:
                seen = (top / "marker").stat().st_size
                assert os.fstat(data).st_size >= seen


def test_a_device_that_is_mounted_already_is_served(cluster, container, tmp_path):
    with mounted_device(tmp_path) as device:
        command = ["mount", container, f"/dev/fd/{device}", "-f"]
        refused = cluster.run("arden", *command, "--read-only", pass_fds=[device], code=1)
        assert b"whoever mounted the descriptor" in refused.stderr
        with cluster.spawn("arden", *command, pass_fds=[device], stderr=None) as process:
            write = ["sh", "-c", 'echo saved > "$0/f"', tmp_path]
            subprocess.run(write, check=True, timeout=PATIENCE)
            process.terminate()
            assert process.wait(PATIENCE) == 0
    assert cluster.run("arden", "cat", f"{container}/f").stdout == b"saved\n"


def test_a_descriptor_of_anything_else_is_refused(cluster, container):
    assert b"not a directory" in cluster.run("arden", "mount", container, "/dev/fd/0", code=1).stderr
