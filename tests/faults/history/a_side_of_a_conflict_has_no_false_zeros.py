"""With no fault, and 150 ms between the sites: arden replaces a file, and 50 ms later brisk changes five bytes of it in place.
That goes on for many files, while history (of 10 s) ages. The case keeps asking for brisk's side of the oldest conflicts
that are listed. It must be what brisk had, or the read must fail. Variant: `control` (a day of history)."""

import time

from _past import CONTROL, cli, lines, meet
from rig import at, check, now, up, verdict

up("--retention", "2s", "--history", "1day" if CONTROL else "10s", "--rtt", "150", sites="arden,brisk")
names, OWN = [f"{k:03}.db" for k in range(150)], "01234567890123456789BRISK56789"
with at() as s:
    s.put_many({name: b"0123456789" * 3 for name in names})
meet()
with at("arden") as arden, at("brisk") as brisk:
    for name in names:
        arden.put(name, b"arden's new database")
        time.sleep(0.05)
        brisk.write_at(name, 20, b"BRISK")
right, wrong, end = 0, {}, now() + 30
while now() < end and (listed := lines("conflicts", "c")):
    for conflict in listed[:2]:
        side = cli("cat", f"c/{conflict['path']}", "--at", conflict["sides"][-1]["time"], "--side", "brisk")
        right += side.stdout == OWN
        if side.returncode == 0 and "\0" in side.stdout:
            wrong[conflict["path"]] = side.stdout
    time.sleep(0.1)
check("brisk's sides can be read (control)", right, f"{right} times")
check("sides with zeros", not wrong, f"{len(wrong)} files: {list(wrong.items())[:1]}")
verdict("brisk's bytes, or an error")
