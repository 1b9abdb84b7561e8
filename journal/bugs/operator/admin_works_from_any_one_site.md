# Some admin commands do not work through gateways

**Found by** an independent test of the operator's tools.

**How it showed.** A firewall admitted only the gateways' ports, and the operator worked from one site. `rotate --finish`, and `remove` of another site's machine, failed and asked for `--force`, which skips their checks. `drain --wait` could not wait.

**Cause.** `connect` and `Everyone::ask` dial every member at its inner address. No node passes on another's status or key id.

**Fix.** A node asks those that the command did not reach for their keys and their policy (`Call::Canvass`), and another site's cutter for its status (`Call::StatusOf`). Where a firewall drops packets, each step first waits 10 s for its direct connections. `vouch` still needs the site itself.

**Test.** `tests/faults/operator/admin_works_from_any_one_site.py`.
