# also: two
"""All nodes of a site are moved, or with `two`, two of its three. Their old machines start again while no present node runs, so
nobody can tell them. They must take no write. `apply` must refuse the move until they have stored it."""

import subprocess
import sys

from _moves import copy_to_new_machines, edit_the_topology, start_from, start_new_machines
from rig import CLUSTER, TMP, A, B, at, attempt, check, kill, refused, run, up, verdict

up(sites="arden,brisk", nodes=3)
with at("brisk") as session:
    session.put("first", b"x")
    session.flush(60)
moved = B[:2] if "two" in sys.argv else B
# The relays between a development cluster's sites know only the first addresses.
kill(*A, *B)
for file in (CLUSTER / node / "node.toml" for node in A + B):
    file.write_text(file.read_text().split("[routes]")[0])
running = {node: start_from(CLUSTER / node) for node in A + B if node != B[0]}
run("plait", "health", "--wait", "60", check=True)
old_topology = (CLUSTER / B[0] / "topology.toml").read_text()
edit_the_topology(moved)
apply = lambda *options: run("plait", "admin", "apply", CLUSTER, "--yes", *options)

for options in [], ["--move"]:
    said = apply(*options)
    check(f"apply {options} while {B[0]} is down", said.returncode == 1 and B[0] in said.stderr, said.stderr)
check("nodes that a refused move has stopped", all(it.poll() is None for it in running.values()), "none")

running[B[0]] = start_from(CLUSTER / B[0])
run("plait", "--config", CLUSTER / "brisk.toml", "health", "--strict", "--wait", "60", check=True)
said = apply("--move")
check("apply --move (control)", said.returncode == 0, said.stderr)
for node in moved:
    running.pop(node).wait(60)
copy_to_new_machines(moved)
for node in moved:  # The operator's files do not reach the old machines.
    (TMP / node / "topology.toml").write_text(old_topology)
present = [*running.values(), *start_new_machines(moved)]
with at("brisk.new") as session:
    session.put("second", b"x")
    session.flush(60)
    got = session.get_many(["first", "second"])
check("the files at the new machines", got == [b"x", b"x"], got)

for process in present:
    process.kill()
    process.wait()
old = [start_from(TMP / node, subprocess.PIPE) for node in moved]
outcome = attempt(lambda: at("brisk", timeout=3).put("lost", b"x"))
check("a put through the old machines", refused(outcome), outcome or "acknowledged")
errors = [process.communicate(timeout=60)[1].decode() for process in old]
check("the old machines' errors", all("has moved to 127.0.0.2" in it for it in errors), errors)
verdict("the old machines to refuse to start")
