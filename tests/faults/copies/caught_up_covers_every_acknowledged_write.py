"""Two of five machines are cut off, and acknowledge a write. One of them then loses its disk and comes back
empty, and the other is silent. `plait status` must not say "caught up" while the site does not show the
write. In the control the second machine answers."""

import time

from _hidden_write import bring_back, hide
from rig import at, attempt, check, now, verdict

hide()

deadline = now() + 20
while not (caught_up := at().status()["caught_up"]) and now() < deadline:
    time.sleep(0.5)
there = attempt(lambda: at().exists("acknowledged"))
check("plait status", not caught_up or there is not False, f"caught up: {caught_up}; the file shows: {there}")

bring_back()
verdict("no 'caught up' while an acknowledged write does not show")
