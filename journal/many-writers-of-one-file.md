# One position for all logs of a lane

## The problem
An answer names the positions that decided it, the highest of each log. For a file that 40,000 sessions had appended to, each stat
checked, copied, sorted and sent 40,000 of them. The session then replaced them with a whole cut, as it does beyond 1,024.

## Options
| Design | Outcome |
| --- | --- |
| Leave out what the floor has | On paper. It does nothing within the retention window, or while a site is away. |
| A flag for "all of this view" | On paper. Every answer would be news to a mount's cache, and every next write would carry a new cut. |
| **A position that stands for every log of its lane** | Chosen. No message changes, and the lists merge as before. |

Past 1,024 logs a version condenses those positions that lie where the view holds no log back, and after that whenever 64 more have
gathered. The session turns such a position into a cut at once, so no dependency and no cutter ever meets one. That cut is a part of
the one that it used to depend on. While a log is held back, later positions in its lane are still named one by one.

## Numbers
An append and a stat by 32 sessions, in µs, on three nodes. One run each, on 32 cores with a load average near 100. The new code
was built with `opt-level = 1`, 0.3.0 for release.

| Sessions that have appended | 0.3.0 | Now |
| --- | --- | --- |
| 4,000 | 607 | 330 |
| 40,000 | 2,668 | 398 |
