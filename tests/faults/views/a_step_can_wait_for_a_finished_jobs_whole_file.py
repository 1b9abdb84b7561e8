# also: no_command
"""Each site has a standing mount. A job at Arden writes a file and ends. Told so by a scheduler, which carries no token,
a job at Brisk waits until the file exists, as engines do, and reads it. It must get all of the file.

The job first runs `plait catch-up`, after which even `stat` must have the whole size. With `no_command` it runs nothing.
"""

import sys
import time

from rig import TMP, check, config, mount, now, run, sh, up, verdict

SIZE = 30_000_000
up("--mbit", "20", sites="arden,brisk")
arden, brisk = mount("c", TMP / "arden"), mount("c", TMP / "brisk", "brisk")
sh(f"head -c {SIZE} /dev/urandom > {arden}/reads.fq.gz", check=True)
time.sleep(2)
reads = brisk / "reads.fq.gz"
if "no_command" not in sys.argv:
    done = run("plait", "--config", config("brisk"), "catch-up", "c")
    size = reads.stat().st_size if reads.exists() else None
    check("after catching up", done.returncode == 0 and size == SIZE, f"{size} bytes. {done.stderr}")
began = now()
while not reads.exists():
    assert now() - began < 60, "the file never showed"
    time.sleep(0.1)
got = reads.read_bytes()
check(
    "the read at Brisk", got == (arden / reads.name).read_bytes(), f"{len(got)} of {SIZE} bytes, and no error"
)
verdict("the whole file")
