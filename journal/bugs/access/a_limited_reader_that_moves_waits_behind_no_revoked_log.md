# A limited reader's write can wait for good behind a revoked user's log

**Found by.** A developer, by reading.

**How it showed.** A site showed a write before it heard of its user's revocation. A reader with limited credentials for another
container saw that, moved to a node that lacked the cut, and wrote. The site was then lost, before word of what it had published
left it. The other site holds the reader's write back. It had not been flushed.

**Cause.** A dependency lets a barred log in only if its node had shown it, or its writer may write that container. Otherwise any
user could bring a revoked one's writes to light by claiming to have read them.

**Fix.** A node signs what an answer makes a limited session depend on in other containers: awaited writes, whole lanes or a whole cut. The session
hands those proofs to its next node. If that lacks the cut, it adds an empty log with those dependencies to the lane, just before the session's write, and that log lets the barred one in.
The session's own chunk cannot, since it is marked as a whole, and may also depend on the session's last write, which nobody has shown.

**Cost.** A change of the wire format: one request, and a field in each response. Stored formats stay. A hash for each such answer, and a small read
that depends on whole lanes now passes through the node's lock. None of this was timed.

**Not covered.** Nothing is signed of an early view beyond the node's cut, nor of plain reads by a Rust program that then hands its past to a session in
another container. An early cut has the client's own word in it, so a node cannot sign it. But a site stores what the others have published, and lets that in, so such a write waits only if
that word is lost too. The status then lists both logs, and `plait admin admit` lets both in.

A session at first kept only its last 1,024 proofs. It now keeps all until a whole cut replaces them, and sends them in parts.

**Failed on paper.** Dropping the dependency would show an effect without its cause. Refusing the write at a node that lacks the cut would stop writes in a partition.

**Test.** In `crates/sim/tests/sim/unshown.rs`, the test of this name and `nor_does_one_that_depends_on_a_whole_cut`. `but_not_what_it_only_claims_to_have_read` and
`a_proof_holds_only_for_what_was_shown` keep forgers out. `a_reader_without_a_proof_waits_only_until_what_it_read_is_admitted` has the rest, and
`the_next_node_gets_a_proof_of_every_wait` in `crates/protocol/tests/session.rs` the bound.
