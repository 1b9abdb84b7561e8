"""A step writes a file, lists its folder in a view, and hands that view's cut to a consumer. The file is then
deleted or renamed. The consumer lists the folder at the cut and watches it with `since=cut`. Its listing with
the events applied must equal the folder, or a call must fail. The control publishes the write before it takes
the view."""

import sys

from rig import at, attempt, check, refused, up, verdict

up(nodes=3)
step, wrong = at(), []
for k in range(10):
    folder = f"d{k}"
    step.put(f"{folder}/old", b"old")
    step.publish()
    step.put(f"{folder}/new", b"new")
    if "control" in sys.argv:
        step.publish()
    view = step.view()
    if k % 2:
        step.delete(f"{folder}/new")
    else:
        step.rename(f"{folder}/new", f"{folder}/final")
    step.publish()

    def consume():
        with at() as consumer:
            known = {it.path for it in consumer.view(view.cut).list(folder)}
            for event in consumer.watch(folder, timeout=1, since=view.cut):
                (known.add if event.kind == "write" else known.discard)(event.path)
            return known

    known, actual = attempt(consume), {it.path for it in step.list(folder)}
    if not refused(known) and known != actual:
        wrong.append(f"the watcher has {sorted(known)}, the folder {sorted(actual)}")
    view.close()
check(
    "watches that missed a delete",
    not wrong,
    f"{len(wrong)} of 10" + "".join(f", as: {it}" for it in wrong[:1]),
)
verdict("a listing at a cut and a watch since that cut add up to the folder")
