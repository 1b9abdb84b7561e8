# `revoke --key` of a node's earlier key succeeded before it took effect

**Found by.** A developer, by reading, and then on real processes.

**How it showed.** A site had restarted and was cut off. The command said "in force at all 4 nodes", though two would shut out no
node's key until they had heard another site.

**Cause.** A node holds back its confirmation for revocations that name a node. It cannot tell whose a bare key is.

**Fix.** The command takes any key that the directory does not list for what may be a node's. It then asks each node whether that
revocation is for good, and counts the others as unconfirmed.

**Cost.** At such a site, `--key --unlisted` exits 1 for a client's key too, though that is shut out at once. `--file` and names succeed.

**Test.** The case of this name.
