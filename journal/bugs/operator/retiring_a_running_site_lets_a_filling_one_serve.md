# `retire --force` of a running site left a filling one without reads

**Found by.** An independent test of the operator's tools.

**How it showed.** The command succeeded with no warning, and reads timed out.

**Cause.** It went on asking the retired site, which still said that it had reached the floor.

**Fix.** Commands no longer use their session at a site that is retired.

**Cost.** None.

**Test.** `tests/faults/operator/retiring_a_running_site_lets_a_filling_one_serve.py`.
