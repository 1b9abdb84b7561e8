# With over 1,000 held-back logs, the status forgot a loss

**Found by** an independent test of the operator's tools.

**How it showed.** One log awaited a lost range, and 1,100 awaited that log. Nothing was listed as missing, `health --strict` passed, and `declare-lost` refused.

**Cause.** What is missing is worked out from the listed logs, and those were the oldest 1,000.

**Fix.** The list first takes, for each lane, the log that awaits most of what has not arrived, and one log of each container.

**Cost.** With over 1,000 such logs, a status looks at each one's next need.

**Test.** The case of this name.
