# `vouch` does not help locks while two machines are absent

**Found by.** An independent test of the operator's tools.

**How it showed.** After a power cut three of five nodes came back. `vouch` reported success and `health` only warned, but exclusive creation still failed. The manual said that vouching helps.

**Cause.** The operator's word is that the disks which run are current. That can be true while a name's only two copies are on the absent machines.

**Fix.** None exists that keeps exclusive creation: the three nodes have the same disks whether or not the other two have acknowledged that name. `vouch` now names those nodes and says
what helps, as does the manual.

For the same reason, removing one of them by force puts the rest in doubt again. The other may then have the only copy, which the earlier word did not cover.

**Test.** The case of this name is expected to fail, and passes with `advised`. `a_name_has_one_creator_after_a_vouch_beside_two_absent_nodes` in the simulator has the history in which a
success would make two creators, also after a removal.
