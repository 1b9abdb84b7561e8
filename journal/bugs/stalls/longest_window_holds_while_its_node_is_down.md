# The longest retention window lapses while its node is down

**Found by** an independent test of freeing.

**How it showed.** Nodes had different windows, and the one with the longest was down for 20 s. A cut half a minute old then raised `ExpiredError`, so a deleted file could not be brought back.

**Cause.** Each node enforces only its own window (`Member::short_of`), and `SiteSurvey::is_answered` does without a silent machine.

**Fix.** A node's card gives its window. Every node remembers those of its site, and enforces the longest until that node says otherwise or is removed. This is not stored: if the whole site restarts without that node, its window may be unknown until it is back.

**Test.** `tests/faults/stalls/longest_window_holds_while_its_node_is_down.py`, and `the_longest_window_holds_through_restarts_of_the_others` in the simulator.
