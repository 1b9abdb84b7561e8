"""All nodes of a site with one gateway are moved by force, and their old machines start again. Only another site can tell those, and only
the gateway reaches it. Each must say that it has been moved, and then take no write. The new machines must carry on."""

import time

from _moves import move, start_from
from rig import CLUSTER, TMP, A, B, at, attempt, check, kill, now, refused, up, verdict

up("--gateways", "1", sites="arden,brisk", nodes=3)
with at("brisk") as session:
    session.put("first", b"x")
    session.flush(60)
# The relays between a development cluster's sites know only the first addresses.
kill(*A, *B)
for file in (CLUSTER / node / "node.toml" for node in A + B):
    file.write_text(file.read_text().split("[routes]")[0])
for node in A:
    start_from(CLUSTER / node)
move(B)

logs = [TMP / f"{node}.log" for node in B]
for node, log in zip(B, logs, strict=True):
    start_from(TMP / node, log.open("w"))
deadline = now() + 60
while (untold := [it.stem for it in logs if "serves nobody" not in it.read_text()]) and now() < deadline:
    time.sleep(0.1)
check("old machines that have not been told", not untold, untold)
outcome = attempt(lambda: at("brisk", timeout=2).put("lost", b"x"))
check("a put through the old machines", refused(outcome), outcome or "acknowledged")
with at("brisk.new") as session:
    session.put("second", b"x")
    session.flush(60)
    got = session.get_many(["first", "second"])
check("the files at the new machines", got == [b"x", b"x"], got)
verdict("the old machines to stand aside")
