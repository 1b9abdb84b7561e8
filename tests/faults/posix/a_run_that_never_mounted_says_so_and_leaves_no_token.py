"""A step succeeds under `plait run --token-file`, and is run again with a mistake. With a missing client file
the mount fails, so the exit code must be 125 (or 2), and not one that says that the command ran. With an
empty `--after`, as after a failed step, the run fails, so the token file must not exist. Control: the mistake
is a missing directory."""

import sys
import threading

from rig import TMP, check, leave, run, up, verdict

threading.Timer(200, leave, (2, "expected the experiment to end; got a call that hangs")).start()
CONTROL = "control" in sys.argv

up()
(work := TMP / "work").mkdir()
token = TMP / "token"
mistakes = {
    "a missing client file": ["--config", TMP / "missing.toml", "c", work],
    "an empty --after": ["--after", "", "c", work],
}
for name, words in ({"a missing directory": ["c", TMP / "missing"]} if CONTROL else mistakes).items():
    run("plait", "run", "--token-file", token, "c", work, "--", "touch", work / "out", check=True)
    code = run("plait", "run", "--token-file", token, *words, "--", "true").returncode
    check(
        name, code in (2, 125) and not token.exists(), f"exit code {code}, old token left: {token.exists()}"
    )
verdict("125 or 2, and no token")
