# fsspec's move of a list hung after a restart of the site

**How it showed.** The site restarted during `fs.mv` of a list. The call took 31 to 61 s, and failed with "time ran out while another
session contended for the lock". Single moves only paused.

**Cause, by reading.** From 170b4880, up to 16 moves were queued, each with its claim, and only the oldest was polled. The restart ended the
session's share of their directory. The oldest could not claim it again until the others had left it, and they never ran.

**Fix.** The moves go one after another again, as in 0.10.0. To pipeline them, each would have to give up its claim when it is
interrupted, and then wait for its turn to recover.

**Test.** `tests/faults/renames/a_lists_move_outlasts_a_restart.py`.
