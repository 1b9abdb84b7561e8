"""A watch since a cut goes unread for longer than the retention window. Meanwhile files come and go. It must
get no delete of a path that it was never shown, unless its watch fails. In the control the window is long."""

from _unread_watch import churn_and_judge, set_up
from rig import at, verdict

writer = set_up()
with writer.view() as view:
    watch = at().watch("d", timeout=3, since=view.cut)
    shown = {it.path for it in view.list("d")}
churn_and_judge(writer, watch, shown)
verdict("no delete of a path that the watch never showed")
