# `retire` did not check a site behind gateways

**Found by** an independent test of the operator's commands.

**How it showed.** 345 acknowledged files were gone, without `--force`.

**Cause.** A site that the operator could not dial counted as dead.

**Fix.** See [witnesses](../../witnesses.md#inventories).

**Test.** `tests/faults/operator/retire_refuses_a_running_site_behind_gateways.py`.
