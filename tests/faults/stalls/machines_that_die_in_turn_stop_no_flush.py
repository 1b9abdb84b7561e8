"""Two of a site's five machines die, one after the other, and a third then restarts. `rm -r`, a directory's `mv`, `plait token`
and `plait flush` must work, and `plait health` must pass."""

import json
import time

from commands import cli
from rig import check, kill, mount, run, start, up, verdict
from triggers import until


def status():
    return json.loads(cli("status", "--json", check=True).stdout)


def is_repaired():
    found = status()
    return found["index_complete"] and found["short_of_copies_bytes"] == 0


up("--threads", "1", "--repair-after", "2s", sites="arden,brisk", nodes=5)
root = mount("c")
for name in ("removed", "moved"):
    (root / name).mkdir()
    (root / name / "file").write_text(name)
for node in ("arden-4", "arden-2"):
    cli("health", "--wait", "60s", check=True)
    assert until(lambda: not any(it["in_doubt"] for it in status()["nodes"] if it["up"]), 60)
    kill(node)
    time.sleep(2)
    assert until(is_repaired, 60), "the site has not replaced the node's copies"
    assert until(lambda node=node: node in status().get("excluded", [node]), 60)
kill("arden-1")
start("arden-1")

for command in (["rm", "-r", root / "removed"], ["mv", root / "moved", root / "there"]):
    done = run(*command)
    check(command[0], done.returncode == 0, done.stderr or "succeeds")
for command in (["token", "c"], ["flush", "c"], ["health", "--wait", "30s"]):
    done = cli(*command)
    check(f"plait {command[0]}", done.returncode == 0, done.stderr or "succeeds")
shown = cli("cat", "c/there/file", site="brisk")
check("the other site", shown.stdout == "moved", shown.stdout or shown.stderr)
verdict("no call fails beside machines that died in turn")
