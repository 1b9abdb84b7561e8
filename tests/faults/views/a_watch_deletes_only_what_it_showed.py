"""A watcher is busy with one event for longer than the retention window. Meanwhile files come and go. It must
get no delete of a path that it was never shown, unless its watch fails. In the control the window is long."""

from _unread_watch import churn_and_judge, set_up
from rig import at, verdict

writer = set_up()
watch = at().watch("d", timeout=3)
shown = {next(watch).path}
churn_and_judge(writer, watch, shown)
verdict("no delete of a path that the watch never showed")
