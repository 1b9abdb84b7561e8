"""The owner's job fails while it writes a private file, so its bytes are kept in `plait lost`. Another user, who may write the same container,
has an unsaved file too, and tidies up with `plait lost c --dismiss-all`. History is a day long. The owner must still be able to get
her bytes, from the list or by the id that she had noted. With `control` the other dismisses his own entry by its id."""

import os
import time
import warnings

from commands import CONTROL, cli, issue, until
from rig import TMP, at, check, up, verdict

warnings.simplefilter("ignore")
up("--retention", "2s", "--history", "1day")
users = {name: issue(name, "--write", "c") for name in ("owner", "other")}
data = {name: os.urandom(1 << 20) for name in users}
for name, user in users.items():
    with at(user) as session:
        try:
            with session.writer(f"{name}/results.bin", mode=0o600) as file:
                file.write(data[name])
                raise RuntimeError("the job fails")
        except RuntimeError:
            pass
assert until(lambda: len(list(at().lost())) == 2, 15), "the unsaved files are not listed"
ids = {entry.user: entry.id for entry in at().lost()}

done = cli(
    "lost",
    "c",
    *(["--dismiss", ids["other"]] if CONTROL else ["--dismiss-all"]),
    site=users["other"],
    input="",
)
print("the other's command:", done.returncode, done.stdout.strip(), done.stderr.strip())
time.sleep(12)
done = cli("lost", "c", "--get", ids["owner"], copy := TMP / "copy", site=users["owner"])
print("history:", cli("history", "c").stdout.strip() or "empty")
check("the owner's bytes", copy.exists() and copy.read_bytes() == data["owner"], done.stderr or "whole")
verdict("the owner's unsaved file to stay until she or an administrator dismisses it")
