# A follower skipped logs that its name had stood for

**Found by** reading. Two earlier fixes had named these as their cost.

**How it showed.** A link moved four times between two reads, or puts of a heading began four logs. The follower gave the first log and the last, and no error.

**Cause.** It compared where the name led at two looks. And the index left out a file between two puts, so that [a slow follower of a status file](../stalls/a_slow_follower_of_a_status_file_keeps_up.md) kept up.

**Fix.** At each look the follower asks the index for the targets that each link on the way has had since the last. It walks the name again after each move, and gives
every file that it passes, with the last appends of one that is gone by now. If the moves may have been pruned, it fails once as expired.

Nothing tells a log with a heading from a status file, so the index now gives both. A caller that takes over a second for them gets the rest in one piece. It loses the borders between those
files and no byte, and `restarts` counts each.

**Cost.** One more round trip for each link and look, which is once a second, and for each restart. Each file in between took a read of all later records. Those now share one search from
the top among 2√n files, so n files take under 4 n√n rows instead of n².

**Test.** The case of this name, of which all seven ways failed before. In the index, `a_follower_gets_each_append_once_however_many_files_have_ended` no longer excuses versions.
