"""Brisk is cut off. There Lee puts a file, takes a snapshot and deletes the file, and Kim puts a file of her own. Brisk is taken
away with `--force`. Kim's `plait lost --dismiss-all` must leave Lee's file listed. In the control Lee does not delete his file."""

from _placed import CONTROL, admin, cli, lost, until
from rig import CLUSTER, at, check, dev, run, up, verdict

DATA = b"Lee's only copy"
up("--rtt", "10", sites="arden,brisk", nodes=2)
assert admin("place", "genomes", "--sites", "arden,brisk")
for user in "kim", "lee":
    run("plait", "credential", CLUSTER, "brisk", user, "--write", "genomes", check=True)
with at("brisk.lee", "genomes") as lee, at("brisk.kim", "genomes") as kim:
    kim.put("first", b"x")
    kim.flush()
    dev("partition", "brisk")
    lee.put("result", DATA)
    lee.create_snapshot("freeze")
    if not CONTROL:
        lee.delete("result")
    kim.put("notes", b"Kim's")
assert admin("place", "genomes", "--sites", "arden", "--force")
dev("heal")
assert until(lambda: DATA in lost("brisk").values(), 60), "plait lost does not read the old copies"
print(cli("brisk.kim", "lost", "genomes", check=True).stdout)

print(cli("brisk.kim", "lost", "genomes", "--dismiss-all", check=True).stderr)
left = lost("brisk")
check("Kim's own file (control)", "notes" not in left, left)
check("Lee's file", DATA in left.values(), left)
verdict("Lee's file in plait lost after Kim's --dismiss-all")
