"""Brisk is cut off. The first job in a placed container fails there, and its file is kept as unsaved. Brisk is then taken away
with `--force`. `plait lost` there must still have the file. In the control the container also has a saved file."""

import sys

from _placed import CONTROL, admin, cli, lost, until
from rig import B, at, check, config, dev, kill, run, start, up, verdict

DATA = b"the only copy"
JOB = f"""import plait, sys
with plait.connect(sys.argv[1], "genomes").writer("result") as file:
    file.write({DATA})
    raise RuntimeError
"""
up("--rtt", "10", sites="arden,brisk", nodes=2)
assert admin("place", "genomes", "--sites", "arden,brisk")
dev("partition", "brisk")
if CONTROL:
    with at("brisk", "genomes") as session:
        session.put("saved", b"x")
run(sys.executable, "-c", JOB, config("brisk"))
assert until(lambda: lost("brisk") == {"result": DATA}, 60), "the file was not kept"
kill(*B[:2])
assert admin("place", "genomes", "--sites", "arden", "--force")
dev("heal")
start(*B[:2])
assert until(lambda: "OLD COPIES" in cli("brisk", "status").stdout, 60), "the site keeps no old copies"
is_listed = until(lambda: lost("brisk").get("result") == DATA, 20)
check("the unsaved file", is_listed, "listed" if is_listed else "not listed")
verdict("the file in plait lost")
