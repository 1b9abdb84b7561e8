"""In a partition arden writes three files. Brisk then makes a directory at each of those names: by mkdir in a session, by
mkdir in a mount, and by a directory's rename. Each file must stay, or be listed by `plait conflicts` or `plait lost`.
Variant: `control` (brisk puts files there)."""

import time

from _past import CONTROL, lines, meet
from rig import at, attempt, check, dev, mount, up, verdict

up(sites="arden,brisk")
with at() as s:
    s.put("run/input", b"x")
meet()
m = mount("c", site="brisk")
names = ["run/by-session", "run/by-mount", "run/by-rename"]
dev("partition", "arden")
with at() as s:
    s.put_many({name: b"arden's result" for name in names})
time.sleep(1)
with at("brisk") as s:
    if CONTROL:
        s.put_many({name: b"brisk's result" for name in names})
    else:
        s.mkdir(names[0])
        (m / names[1]).mkdir()
        s.mkdir("run/tmp")
        s.put("run/tmp/part-0", b"brisk's result")
        s.rename("run/tmp", names[2])
meet()
listed = {it["path"] for it in lines("conflicts", "c") + lines("lost", "c")}
for name in names:
    got = attempt(lambda: at().get(name))
    check(
        name,
        got == b"arden's result" or name in listed,
        f"{got!r}, {'listed' if name in listed else 'not listed'}",
    )
verdict("each file to stay or to be listed")
