# The balancer swamped a site

**Found by.** Runs of 170 s on 102 and 498 machines.

**How it showed.** After about a minute, acknowledgement p99 rose to 4 s and visibility to 20 s. One site's nodes held 0.1 to 22 GB.

**Cause.** A node that had been given too much looked swamped, lost all its copies and writers, and took none for 30 s. Its work then swamped the next.

**Fix.** [Caps](../../balancer-caps.md) on how many nodes are relieved, and on what each of the others takes.

**Test.** `a_site_recovers_once_three_slow_disks_have` and `disks_fill_evenly_although_some_machines_look_idle`.
