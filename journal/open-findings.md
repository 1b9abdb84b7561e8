# Open findings

What is known to be wrong, or unexplained.

- **34 of 120,000 simulated runs fail**, most by a stall. The results list each. Five are worse:
  - A flushed write stayed unshown after its user was revoked and the sites that had shown it were rolled back or destroyed.
  - In two runs an acknowledged write did not show, once while the status said "caught up".
  - A new session missed a published write, after two sites were rolled back and one was retired.
  - A cut took a record whose bytes were gone.
- **A view at a site that was restored or vouched for can expire early**, since the other sites freed space without its leases.
  The history checker accepts that error there.
- **An expired holder's write can still show**, if it was on its way to disk.
- **`RWF_APPEND` through `io_uring` can erase another writer's bytes** in a mount.

## The failing seeds

At commit `39c60ec`, on 27 machines, **34 of 120,000 seeds failed**: 23 of the first 100,000, and 11 of 20,000 from 1,000,000,000 (G
below). The runs that passed took 459 simulated hours, rolled back 261,241 disks, destroyed 36,956 sites, and checked 7.9 million writes and 32
million reads. Faults are so dense that 83% of calls would have been allowed to time out.

| Seeds | Failure | Cause |
| --- | --- | --- |
| 43793 | A flushed write stayed unshown, though its bytes were there. | A node took it before it had caught up, and its user was revoked later. The sites that had shown it were rolled back or destroyed. |
| G+11487 | An acknowledged, unflushed write of a destroyed site stayed held back. | At an earlier commit, the survivor lacked the bytes that it names. |
| G+4020, 35060 | An acknowledged write did not show. In 35060 the status said "caught up". | Undiagnosed |
| G+12611 | A new session missed a published write, after two sites were rolled back and one was retired. | Undiagnosed |
| 59793 | A cut took a record whose bytes are gone, after two sites were full. | Undiagnosed |
| 49872 | A write was acknowledged by a node that had just been removed. | The oracle counts no copy there. |
| 71407, 89304, 95418 | Flushes failed for 20 s under a lasting fault. | Undiagnosed |
| 14407, 31918, G+5690 | Reads failed for 20 s after healing, or under a lasting fault. | Undiagnosed |
| 33691, 56258, 81375, 87999 | The index did not become complete. | Undiagnosed |
| G+4034, G+18066 | Logs stayed held back. | Undiagnosed |
| 40973, 70693 | A limited session's writes were refused as ahead of the site's time. | Undiagnosed |
| 16892, 17775, 28587, 59483, 60535, 61699, 67337, 75375, G+1267, G+1721, G+7226, G+16454, G+16795 | A call timed out at a site that should have served it. | Undiagnosed |
