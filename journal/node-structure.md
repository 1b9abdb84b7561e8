# The node's folders, and one owner for each part of its state

In 0.8.0 the node was a module of `protocol`. Its `Context` had 31 public fields, and its modules imported each other in a loop.
It is now the crate `core`. [The architecture](../docs/internals/architecture.md#inside-the-node) has the folders and the owners.

## The proof that nothing changed

The simulator's digest used to hash lines after cutting them at 1,500 bytes. b41c178c hashes them whole, and adds `plait-sim digests`.
Each commit below was built for release and ran `plait-sim digests 1000` (seeds 0 to 999). Every seed passed, and the 1,000 digests all differ from each other.

| Commit | Step | Digests that differ from its parent's |
| --- | --- | --- |
| 0ba85f54 | The move, and the imports that broke the order | 0 |
| e9f7aa93 | Rules leave `dispatch.rs` | 0 |
| 115c0cca | `Context` is private | 0 |

The list's SHA-256 is 593ebf9a3c18e1dc40fc5e0cd349cffb7423448533c836592db50c98d4dc672b at all four commits.
The digests do notice changes: a rebase over a few unrelated commits gave another list.
The simulator does not run the crate `node`, in which the move changed only how shortcuts are taken over.

With `use crate::cutter::Cutter;` and a call of `cx.disk_mut()` added to `round/echoes.rs`, the architecture test failed and named both. It also plants such lines itself.
All 89 bugs of `planted.toml` still apply and compile.

## Choices

- **Getters, not `Deref` to a struct of public fields.** `Deref` would have left about 1,300 reads as they were, and is as safe. But the fields would
  still look public, and a failed write gives a puzzling error. Getters cost a few temporaries where one statement both reads and writes.
- **A test that reads the source, not visibility.** `pub(in path)` can name only a module that contains the item, so Rust cannot say "only `copies/` calls this method
  of `state/`". A crate for each folder would enforce the order, but not the owners.
- **`Node::new_shortcuts`, not `Output::Shortcut`.** Every role emits an `Output`, so that type lies in `state/` and cannot name the home role's `Shortcut`.
  For the same reason `Taken::Passed` holds a `Passed` and not an `Input`.
- **The node's own reads stay in `Context`.** The plan was to take their two mailboxes out. But the cutter asks for one deep inside a survey, and `Context::finish`
  delivers the answer, so moving them meant another parameter through both. They are private now, beside the node's messages to itself.

## What it cost

`EarlyCut::assume_arrived` was private to `protocol`, which kept other crates from making a cut of an early one. The node needs it, so it is public.
The architecture test lists the node's files that may call it. Nothing stops a call from another crate.
