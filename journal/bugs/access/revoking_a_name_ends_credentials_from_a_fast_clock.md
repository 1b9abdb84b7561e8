# `revoke NAME` succeeds, and misses credentials that a machine with a fast clock has issued

**Found by.** An independent test of the operator's tools.

**How it showed.** Kim had credentials from two copies of the deployment directory. The second copy's machine was an hour ahead. `plait admin revoke kim` from the first said
"in force at all 2 nodes", and she went on reading. The manual says that it ends all credentials that were issued under that name so far. It takes two copies, and clocks that
differ by more than the time since the issue. 2 of 2 runs failed, and 0 of 2 with right clocks.

**Cause.** By reading: `revoke` in `crates/cli/src/commands/admin/access.rs` revokes what was issued before `Register::take_time`. That knows only its own machine's clock and its own
register. Nodes accept credentials whose time of issue lies in the future.

**Fix.** A name's revocation now reaches a year ahead, and a directory that knows of it dates new credentials at that time. So what counts is whether the issuer knew, and not its clock.
Refusing credentials from the future was rejected: they would come to life when their time came. A counter in the certificate would have broken upgrades site by site.

**Cost.** Another copy of the directory must `pull` before it issues to a revoked name. A clock that is over a year ahead still escapes.

**Test.** `tests/faults/access/revoking_a_name_ends_credentials_from_a_fast_clock.py`.
