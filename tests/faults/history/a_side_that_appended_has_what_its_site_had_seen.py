"""Brisk makes a file, arden replaces it, and brisk shows that. In a partition brisk appends to it, and arden then replaces it
again. Brisk's side of that conflict must be what brisk had. Variant: `control` (arden made the first version too)."""

import time

from _past import CONTROL, cli, lines, meet
from rig import at, check, dev, mount, sh, up, verdict

up(sites="arden,brisk")
names = ["by-session.tsv", "by-mount.tsv"]
with at("arden" if CONTROL else "brisk") as s:
    s.put_many({name: b"last week's samples\n" for name in names})
meet()
with at() as s:
    s.put_many({name: b"today's samples\n" for name in names})
meet()
m = mount("c", site="brisk")
time.sleep(2)
dev("partition", "arden")
with at("brisk") as s:
    s.append(names[0], b"brisk's sample\n")
sh(f"""echo "brisk's sample" >> {names[1]}""", cwd=m, check=True)
time.sleep(1.5)
own = {name: at("brisk").get(name).decode() for name in names}
with at() as s:
    s.put_many({name: b"arden's samples\n" for name in names})
meet()
conflicts = lines("conflicts", "c")
check("both are listed (control)", len(conflicts) == 2, len(conflicts))
for conflict in conflicts:
    name, when = conflict["path"], next(side["time"] for side in conflict["sides"] if side["site"] == "brisk")
    side = cli("cat", f"c/{name}", "--at", when, "--side", "brisk")
    check(
        f"brisk's side of {name}", side.stdout == own[name], f"{side.stdout!r}{side.stderr} for {own[name]!r}"
    )
verdict("what brisk had")
