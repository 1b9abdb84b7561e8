"""A flushed file is in an ordinary container. `genomes` is placed at Arden and Brisk, and Brisk is cut off. A job at Arden moves the file there
with fsspec's `mv`, and Arden is then lost. The move may fail. The file must be at its old or its new place.
In the control `genomes` is an ordinary container."""

import shutil
import time

import fsspec
from _placed import CONTROL, admin, until
from rig import CLUSTER, A, at, attempt, check, config, dev, kill, up, verdict

DATA = b"flushed long ago"
up("--rtt", "10", "--retention", "2s", "--history", "0", sites="arden,brisk,corvel", nodes=2)
assert CONTROL or admin("place", "genomes", "--sites", "arden,brisk")
with at("arden", "staging") as session:
    session.put("sample", DATA)
    session.flush(30)
for site in ("brisk", "corvel"):
    assert until(lambda: at(site, "staging").exists("sample"))

dev("partition", "brisk")
files = fsspec.filesystem("plait", config=config("arden"), timeout=10)
print("mv:", repr(attempt(lambda: files.mv("staging/sample", "genomes/sample"))))
time.sleep(2)
kill(*A[:2])
for node in A[:2]:
    shutil.rmtree(CLUSTER / node / "data")
dev("heal")
assert until(lambda: admin("retire", "arden", "--yes"))
time.sleep(10)

seen = {name: attempt(lambda: at("brisk", name, timeout=10).get("sample")) for name in ("staging", "genomes")}
check("the flushed file at Brisk", DATA in seen.values(), seen)
verdict("the file at its old or its new place")
