# A flushed output lacked an input that fsspec had read with another time-out

**Found by.** An independent test of the fixes to causes.

**How it showed.** A flush must cover all that its writer had seen. A step opened its output with `timeout=60` and `flush=True`, read its input from the same container with no options, and wrote the output.
The site was lost just after `close`. The other site showed the output without the input.
The case failed in 2 of 2 runs, in 0 of 2 with the input read before the output was opened, and in 0 of 1 with one time-out.

**Cause.** Sessions with different time-outs pass their causes on only in `Sessions.on`. An output calls that when it is opened, and not when it is saved. By reading, a file in mode `"a"` does the same.

**Fix.** The time-out belongs to a handle of the session, so a process has one session for each container.

**Cost.** None.

**Test.** The case of this name.
