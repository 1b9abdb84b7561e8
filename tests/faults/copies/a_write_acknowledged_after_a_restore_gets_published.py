"""A logger's session appends during a WAN outage. Arden is then restored from a backup, so that unflushed
line is gone, as it may be. Long after the site serves again, the same session puts a result, and the process
ends without closing. If that put was acknowledged, it must get published without an operator. Refusing the
put is fine. With `control` no line is lost."""

import sys
import time

from rig import A, at, attempt, back_up, check, dev, kill, now, refused, restore, run, start, up, verdict

up(sites="arden,brisk", nodes=3)
with at() as s:
    s.put("other", b"x")
    s.flush()
kill(*A)
back_up(*A)
start(*A)
logger = at(timeout=10)
logger.append("log", b"one\n")
logger.flush()
dev("partition", "arden")
if "control" not in sys.argv:
    logger.append("log", b"two\n")
kill(*A)
restore(*A)
dev("heal")
start(*A)
run("plait", "health", "--strict", "--wait", "60s", check=True)
time.sleep(3)
put = attempt(lambda: logger.put("result", b"42"))
logger.abort()
began = now()
while (
    not (found := attempt(lambda: at().exists("result")) is True) and not refused(put) and now() < began + 20
):
    time.sleep(0.5)
check(
    "the later put",
    refused(put) or found,
    f"refused: {put!r}" if refused(put) else f"acknowledged, and {'shows' if found else 'absent after 20 s'}",
)

verdict("an acknowledged write to get published")
