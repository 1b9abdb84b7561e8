# A former node's key could pose as a node

**Found by** reading. The manual stated it as a limit.

**How it showed.** Two nodes were removed, and their machines came back from images that knew nothing of that. A client file listed them beside the
present nodes. Some sessions were served by them, and found no file. The same went for keys that `rotate --finish` had replaced.

**Cause.** Only nodes kept revocations. A client took any certificate of its site.

**Fix.** The authority signs a list of the former keys. Nodes keep it in the policy, new client files have it, and a session asks other
nodes for it while it dials. [The options](../../former-keys.md).

**Test.** The case of this name, and `a_client_refuses_the_former_keys_that_its_authority_has_signed` in `crates/net/tests/keys.rs`.
