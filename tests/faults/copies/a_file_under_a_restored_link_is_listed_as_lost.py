"""Another site's unseen file stays, or is in `plait lost`, if a restore without `--overwrite` puts a link there.

In the control, the restored names are plain files.
"""

import sys
import time

from rig import MNT, at, check, dev, run, up, verdict

up(sites="arden,brisk")
symbolic, hard = ("cp", "cp") if "control" in sys.argv else ("ln -s", "ln")
script = f"mkdir {MNT}/run; cd {MNT}/run; echo old > a; {symbolic} a symbolic; {hard} a hard"
run("plait", "run", "c", MNT, "--", "sh", "-ec", script, check=True)
arden = at(timeout=100)
then = arden.history("run")[-1]
arden.delete("run", recursive=True)
brisk = at("brisk", after=arden.token(), timeout=100)
dev("partition", "brisk")
brisk.put_many({"run/symbolic": b"new", "run/hard": b"new"})
time.sleep(1)  # The restore is then the later write.
arden.restore("run", then)
dev("heal")
arden.wait_for(brisk.token(), 100)
arden.publish()
for path in ("run/symbolic", "run/hard"):
    got = [arden.get(path), *(arden.get_lost(it) for it in arden.lost() if it.path == path)]
    check(f"{path} and its lost writes", b"new" in got, got)
verdict("Brisk's files at their paths or in `plait lost`")
