# Every read is a cause

## The problem
A write shows only after what its session had seen, and a session has seen what its answers *name*. Each query of the index named its own records, and four named none. Calls that
use two sessions dropped all that the first had seen. Ten cases on real nodes showed the result: outputs without their inputs, and a copy with `--delete` that emptied a folder.

## The rules
- An answer comes from the reader's view, and names the records that decided it. Only the status, quotas and `place` ask without that.
- A call that reads in one session and writes in another passes the first one's token to the second, in `Session::carry_on_from`.
- Causes do not cross placements. So a move between two flushes its copy before it removes anything, unless the target has one site.

## The options
| Question | Turned down | Chosen |
| --- | --- | --- |
| What does `history` or `lost` name? | Its whole cut. A job that glanced at a history would then wait at other sites for every large upload of its own site. | The changes that it gives, and the shown records of each lost write's path. Never the held write itself, or its copy would be held too. |
| What shows that a container exists? | Each shard's first row, which may be the large upload that a small write must not wait for. | One record in all: the oldest of up to 64 for each shard, and from a shared lane if there is one. |
| Does a record that was declared lost count? | Yes. That was the first version, and the index's model test refused it. A replica that never got the record would answer otherwise at the same cut. | No. |
| fsspec with two time-outs | A session for each, which takes the others' tokens before each call. That was the first version. An open file still missed later reads, and a read took about 20 times as long. | One session, whose handles have time-outs of their own. |

## What it costs
A copy between containers stores one empty record in its source's log for each batch of files that it reads, and waits until that is published.
A list of fsspec pays the same at each change of container. The rest costs no more trips.
