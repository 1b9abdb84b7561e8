"""Two of five machines are cut off, and acknowledge a write. One of them then loses its disk and comes back
empty, and the other is silent. If `plait flush` then succeeds, or `plait token` gives a token, the other site
must show the write. In the control the second machine answers."""

import time

from _hidden_write import bring_back, hide
from rig import at, attempt, check, run, verdict

hide()

flush = run("plait", "flush", "--timeout", "15", "c")
time.sleep(2)
there = attempt(lambda: at("brisk").exists("acknowledged"))
check(
    "plait flush",
    flush.returncode or there is not False,
    f"exit code {flush.returncode}; the other site has the file: {there}",
)
token = run("plait", "token", "--timeout", "15", "c")
there = token.returncode or attempt(lambda: at("brisk", after=token.stdout.strip()).exists("acknowledged"))
check("plait token", there is not False, f"exit code {token.returncode}; the file shows after it: {there}")

bring_back()
verdict("a flush or token of the site to cover an acknowledged write, or to fail")
