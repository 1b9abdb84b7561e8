# The longest retention window lapses while its node is down

**Found by** an independent test of freeing.

**How it showed.** Nodes had different windows, and the one with the longest was down for 20 s. A cut half a minute old then raised `ExpiredError`, so a deleted file could not be brought back.

**Cause.** Each node enforces only its own window (`Member::short_of`), and `SiteSurvey::is_answered` does without a silent machine.

**Fix.** None yet. Left to try: remember a silent node's window.

**Test.** `tests/faults/stalls/longest_window_holds_while_its_node_is_down.py`, which is expected to fail.
