# A condition replaces only what it saw

## The problem

A conditional put looked under a claim, and then wrote an ordinary put. That replaced any write with a lower key: a plain one that was under way, or another site's. Both writers had been told of success.

## The options

The figures are from the model of [resent writes](resent-writes.md): histories that fail, of 3,000.

| Option | Conditions at one site | At three |
| --- | --- | --- |
| An ordinary put | 446 lose | 86 lose, and 881 have a loser among conditions |
| Directly after the version that it saw, as [proposed](no-fix.md#conditions-and-unseen-writes) | 197 lose, and in 68 a creator's writes land in another file | 27 lose, 142 mix files |
| The file's base, with a mask. The one that saw the latest plain put wins. | 0 | 0, and 452 have a loser |
| The same, and the latest wins | not run | 0, and 637 have a loser |
| With open files admitted by key alone | not run | 208 mix files |
| Pruned by the floor alone | not run | replicas differ in 26 |
| With beaten conditions pruned | not run | replicas differ in 833 |

The proposal fails because an unseen append can sort below a seen one.

## What was built

The base with a mask, with three changes from the model's best.

- **The latest wins.** The walk goes down once, and could not know of a lower winner. More pairs of sites have a loser, which `plait lost` keeps.
- **All masks count,** not only the winner's. What a condition has replaced can then be pruned as under a rename, which removes both of the model's pruning rules. The loser's bytes include what it replaced.
- **A mask names no earlier condition.** It would grow by one entry for each process that had ever swapped the key. A put names only the one that it follows, and a summary of a lone condition ends the walk. So no digest is needed.

A creation needs no mask, and so no further read: whatever file lies below it, it has not seen. A replacement asks for its mask beside the look in S3, and after it in Python.

At first an unseen delete with a lower key replaced a condition that had seen a file. But if another site had created the file anew after that delete, the condition beat the creation, the delete beat the condition, and no file was left. So no lower delete replaces one.

A first version kept the row of each put that had beaten another for good. The random test in `crates/index/src/tests/conditions.rs` then listed one of those as a loser, with freed bytes, once the puts above it were pruned. So a winner stays only as long as its loser.

## What it does not cover

- A mount's `O_EXCL` still makes an ordinary put. The index is ready for it. But a put with a condition loses the short look-up of a lone put, and the rename that reads no layout, and `cp`, `tar` and `mkstemp` create all their files so. That was not measured.
- A rename of such a file takes all below its put. Otherwise a name that is created and renamed away again and again, as a lock file is, would never have a floor.
- A directory's rename keeps displacing an unseen file into `plait lost`. As a condition, the *renamed* file would go under an unseen put, and be in no list.
- An append through a file that was open when a condition replaced it is void, and listed.
