"""A MinIO server with two drives, for the benchmarks that compare with it."""

import contextlib
import os
import secrets
import socket
import subprocess
import sys
import time
import urllib.request
from collections.abc import Iterator
from pathlib import Path
from typing import Any

# It collects garbage and scans its drives less often.
FASTER = {"GOGC": "800", "MINIO_SCANNER_SPEED": "slowest"}


@contextlib.contextmanager
def minio(folder: Path) -> Iterator[dict[str, Any]]:
    with socket.create_server(("127.0.0.1", 0)) as free:
        address = f"127.0.0.1:{free.getsockname()[1]}"
    options = {"key": "bench", "secret": secrets.token_hex(16), "endpoint_url": f"http://{address}"}
    settings = {"ROOT_USER": "bench", "ROOT_PASSWORD": options["secret"], "BROWSER": "off", "UPDATE": "off"}
    settings["CI_CD"] = "on"  # It allows drives that are folders on the root file system.
    server = subprocess.Popen(
        [
            "minio",
            "server",
            "--quiet",
            f"--certs-dir={folder}",
            f"--address={address}",
            f"{folder}/{{1...2}}",
        ],
        env=os.environ | FASTER | {f"MINIO_{name}": value for name, value in settings.items()},
    )
    try:
        for _ in range(300):
            with (
                contextlib.suppress(OSError),
                urllib.request.urlopen(f"http://{address}/minio/health/cluster"),
            ):
                break
            time.sleep(0.1)
        else:
            sys.exit("MinIO did not start within 30 s")
        yield options
    finally:
        server.kill()
        server.wait()
