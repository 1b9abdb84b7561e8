"""The cut of a view of the past must open that view, or be refused. The control takes a view of a snapshot."""

import sys

from rig import at, attempt, check, refused, run, up, verdict

control = "control" in sys.argv
up(sites="arden,brisk")
s = at()
s.put("run7/qc.txt", b"good")
s.put("run7/calls.vcf", b"calls")
s.create_snapshot("then")
then = s.history("run7")[-1]
s.put("run7/qc.txt", b"spoilt")
s.delete("run7/calls.vcf")
s.flush()

view = (at(container="c@then") if control else s.at(then)).view()


def state(view):
    return {stat.path: view.get(stat.path) for stat in view.list("run7")}


wanted = state(view)
check("the view itself (control)", wanted == {"run7/calls.vcf": b"calls", "run7/qc.txt": b"good"}, wanted)
cut = attempt(lambda: view.cut)
if refused(cut) or not cut:
    check("the view gives no cut", True, repr(cut))
else:
    for site in ("arden", "brisk"):
        got = attempt(lambda: state(at(site).view(cut)))
        check(f"its cut at {site}", refused(got) or got == wanted, repr(got))
    got = run("plait", "cat", "--cut", cut, "c/run7/qc.txt")
    check("plait cat --cut", got.returncode != 0 or got.stdout == "good", got.stdout or got.stderr)
verdict("the view's cut to give the view's bytes, or to be refused")
