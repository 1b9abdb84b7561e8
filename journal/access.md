# Access: one guard, rights in certificates, and a policy that joins

## The problem

In 0.1.0 any client could read every container and no key could be withdrawn. Reading the protocol for what a client
could do beyond that turned up four more holes:

- A put's pieces are raw lane addresses, so a record could name any stored bytes. The checksum in the address is no
  secret: for a one-byte block it takes 256 guesses.
- The session id came from the client, and a stat shows it. Equal order keys count once, so a forger could hide a write.
- A removed node could still offer a topology with a higher version, and so add itself again.
- One byte on the wire decodes to a 32-byte path, so a 64 MiB request took 2 GB before any limit was checked.

## Choices

**Rights are in the certificate.** Issuing then needs no cluster, and a check is one comparison against a value worked
out at the greeting. The price is that rights cannot be edited, only replaced.

**Revocations and quotas are a small value that joins, not records in a log.** A node has to know them before it answers
anyone, and a reserved container is readable only once cuts and index replicas are up. The topology was the other
candidate, but its highest version wins, so two operators on two sides of a partition could undo a revocation.

**A node that has been away asks first.** It does not ask a majority, because at 333 nodes that is a full mesh of
connections. It asks six neighbours and its cutter, and one running node is enough. With nobody to ask it takes no
session: that gives up writes at a site whose few surviving nodes have all restarted, cut off from every other site.

**Vouchers for extents.** Options on paper:

| Option | Why not |
| --- | --- |
| The home node remembers the blocks that it has shown | Lost in a failover, and unbounded for a rename of two million files. |
| Check at the index, or at read time | A batch does not say which container a staged block is for. |
| Mask the block's checksum with a keyed hash | No new field, but only 32 bits, and a forged record is stored rather than refused. |
| A signature by the node | Tens of microseconds for each block. |

A 64-bit keyed hash of container and block won. Its key travels in the policy, because key files from 0.1.0 hold no shared
secret. Only limited credentials pay for it.

**Quotas are counted, not kept.** A running total in the index would make every write read what it replaces. So the
cutter walks the container, and home nodes add what they have taken since. That sum overstates overwrites, so a node
waits for a fresh count before it refuses. Refusing on the count alone was simpler, but a fast writer would pass a small
quota many times over within one count.

**The decoding budget wraps serde, not fields.** Limits on single lists miss nested ones (16,000 edits of a million
pieces each) and every field added later. Messages no longer than a block skip it.

**What cannot be undone takes the authority's key.** A site that has restarted alone cannot know who is revoked. Revocations and quotas are
undone later, but views, removals and admissions cannot be. [The proof](bugs/access/a_revoked_administrator_cannot_vouch_or_change_a_site.md) is a second certificate
for the administrator's own key. The note of who has set a topology stayed, though this rule nearly makes it needless: it still keeps a stale copy of the whole directory from retiring the other sites.

**A withheld write is for a person to judge.** Refusing writes at a waiting site would order them with every revocation, but would end writes in a partition. `plait admin admit` names a log.
The first plan was to reuse what a revocation spares, which is a key's writes in a lane up to an offset. That would let in her other logs too, and a
[second revocation](bugs/access/a_second_revocation_that_misses_the_first_lets_no_write_in.md) could take it back. An offset for the log was needless, since only a log's first chunk is checked.

**Clients ask other nodes for [former keys](former-keys.md).**

## What it costs

Nodes' processor time for each file of a `plait cp -r` of 40,000 files of 4 KiB, in µs: the median and range of five
alternating runs of release builds, on a busy machine. The differences are within the noise.

| | Put | Get |
| --- | --- | --- |
| The commit before the guard | 18.2 (15.2-20.5) | 13.2 (10.5-15.5) |
| With it, every container allowed | 17.0 (16.0-20.2) | 11.5 (10.0-11.8) |
| Limited credentials | 18.2 (17.0-19.8) | 11.0 (10.0-11.8) |
| Those and a quota | 18.2 (16.8-19.2) | 11.8 (11.0-12.5) |

## What failed

Rotating keys made every node warn that its peers' credentials did not match, because a link that was cut for its old key
looked like a refused handshake. Only the next handshake now counts as a refusal.

A gateway takes a connection's word for which node it comes from. Ignoring a removed node's messages was therefore not
enough: it could name another as the sender. It may now open routes only in its own name.
