"""A quota drops a shell's write, and the mount's next change reports that. The quota is raised, and the file is written
again from its start. `sync FILE` must then succeed. In the control the quota is never reached."""

import sys
import time

from rig import CLUSTER, at, check, mount, run, sh, up, verdict

up("--threads", "1")
for name, limit, first, again in [
    ("new", ["--files", "1"], "exec 3> new; exec 3> /dev/null", "echo whole > new"),
    ("old", ["--bytes", "10"], "echo more than the quota >> old", "echo whole | sort -o old"),
]:
    with at(container=name) as session:
        session.put("old", b"old\n")
    if "control" not in sys.argv:
        run("plait", "admin", "quota", CLUSTER, name, *limit, check=True)
    time.sleep(2)
    top = mount(name, CLUSTER.parent / name)
    print(sh(f"{first}; touch other", cwd=top).stderr)
    run("plait", "admin", "quota", CLUSTER, name, limit[0], "100000", check=True)
    time.sleep(2)
    sh(again, cwd=top, check=True)
    check(f"{name} (control)", (data := (top / name).read_text()) == "whole\n", data)
    synced = run("sync", top / name)
    check(f"sync {name}", not synced.returncode, synced.stderr)
verdict("a whole file to sync")
