"""A restore may leave every file of a data directory unsynced."""

import os
import re
import shutil
import signal
import subprocess

from harness import BINARY, PATIENCE


def test_a_node_syncs_every_file_of_a_restored_directory(new_cluster, tmp_path):
    cluster = new_cluster("--sites=arden", "--nodes=2")
    cluster.run("arden", "put", "-", "open/a", input=b"a")
    cluster.dev("stop", "arden-0")
    data = (cluster.dir / "arden-0/data").resolve()
    shutil.copytree(data.rename(data.with_name("backup")), data)
    restored = {str(it) for it in data.rglob("*") if it.is_file() and it.stat().st_size}

    trace = ["strace", "-qfy", "--seccomp-bpf", "-e", "trace=fsync,fdatasync", "-o", tmp_path / "trace"]
    with subprocess.Popen(
        [*trace, BINARY, "node", "--config", data.with_name("node.toml")], start_new_session=True
    ) as node:
        try:
            cluster.run("arden", "put", f"--timeout={PATIENCE}", "-", "open/b")
        finally:
            os.killpg(node.pid, signal.SIGTERM)
    assert restored - set(re.findall(r"sync\(\d+<(.*?)>", (tmp_path / "trace").read_text())) == set()
