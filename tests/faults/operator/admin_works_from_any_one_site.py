# needs root
"""Two sound sites with gateways. The firewall lets the operator at Arden reach only the public address of Brisk's gateway. docs/wan.md says that
"`plait admin` works from any one site". The operator replaces all keys and takes a machine of Brisk out, by the manual's steps and without
`--force`. The control leaves out the firewall. Needs root, `ip` and `nft`."""

import sys
import time

from firewall import admin, healthy, put_up_the_firewall, up_with_gateways
from rig import check, verdict

up_with_gateways(nodes_at_brisk=3)
if "control" not in sys.argv:
    put_up_the_firewall()
time.sleep(3)
healthy()

admin("rotate", check=True)  # The nodes run in this directory, so they have their files.
time.sleep(2)
for words in (
    ["rotate", "--finish", "--timeout", "5"],
    ["drain", "brisk-2", "--wait", "--timeout", "40"],
    ["remove", "brisk-2"],
):
    got = admin(*words, input="yes\n")
    check(" ".join(words[:2]), not got.returncode, (got.stderr.splitlines() or ["done"])[-1])
verdict("the manual's steps to work from one site")
