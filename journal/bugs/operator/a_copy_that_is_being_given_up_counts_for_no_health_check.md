# A surplus copy counted while it was being deleted

**Found by.** An independent test of the core.

**How it showed.** A node's disk took 8 s to delete a surplus copy. Meanwhile an operator emptied the other two disks in turn,
each after `health --strict` had passed. The files of that segment were lost.

**Cause.** The node advertised the copy until the disk had answered, and a deletion cannot be called off.

**Fix.** From the moment that it orders the deletion, its card and its inventory list the range with those that nobody may count
on. Forgetting the range at that moment could have let a repair store it again under the deletion.

**Test.** The case of this name.
