"""A process is killed while `simplecache::` downloads a file. A later read with the same cache must give the whole file, or
raise. The newest fsspec downloads to a temporary name by itself. So the case then installs, into its own directory, the
oldest release that pyproject.toml accepts. The control lets the first process finish."""

import os
import sys
import time

from fsspec.implementations import cached
from rig import TMP, at, check, run, spawn, up, verdict

SIZE, CACHE = 100 << 20, TMP / "cache"
READ = f"""
import fsspec
with fsspec.open("simplecache::plait://c/genome", simplecache={{"cache_storage": {str(CACHE)!r}}}) as file:
    print(len(file.read()))
"""
if hasattr(cached, "_atomic_get"):
    run(sys.executable, "-m", "pip", "install", "--target", TMP / "old", "fsspec==2025.3.0", check=True)
    os.environ["PYTHONPATH"] = str(TMP / "old")
up()
with at() as session:
    session.put("genome", b"ACGT" * (SIZE // 4))
first = spawn([sys.executable, "-c", READ])
while not any(it.stat().st_size for it in CACHE.glob("*")):
    assert first.poll() is None
    time.sleep(0.001)
if "control" not in sys.argv:
    first.kill()
first.wait()
second = run(sys.executable, "-c", READ)
check(
    "the next read",
    second.returncode or int(second.stdout) == SIZE,
    f"{second.stdout} of {SIZE} bytes, exit code {second.returncode}",
)

verdict("the whole file or an error")
