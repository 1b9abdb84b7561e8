"""`genomes` is placed at Arden, and has long had a file. One command adds Brisk and Corvel, which are nearer to each other than to Arden.
Nothing fails. While they copy the data, a read there may wait or fail as unavailable. It must not say that the file does not exist.
In the control only Corvel is added."""

import os
import time

from _placed import CONTROL, admin, cli, said
from rig import at, attempt, check, plait, up, verdict

up("--rtt", "150,90,40", "--mbit", "20", sites="arden,brisk,corvel", nodes=2)
assert admin("place", "genomes", "--sites", "arden")
with at("arden", "genomes") as session:
    session.put_many((f"reads/{k}", os.urandom(1 << 20)) for k in range(60))
    session.put("manifest", b"60 files")
time.sleep(2)
added = ["corvel"] if CONTROL else ["brisk", "corvel"]
assert admin("place", "genomes", "--sites", ",".join(["arden", *added]))
time.sleep(3)

for site in added:
    got = attempt(lambda: at(site, "genomes", timeout=3).get("manifest"))
    health = said(cli(site, "health", "--timeout", "3"))
    check(
        f"the file at {site}",
        got == b"60 files" or isinstance(got, plait.UnavailableError),
        f"{got!r}; {health}",
    )
verdict("the file, or a site that does not serve yet")
