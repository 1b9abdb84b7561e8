# A full site seeks the freed bytes of a late file for good

**Found by** a script of the simulation. It is open, and has not been tried on 0.8.0.

**How it shows.** A full site had early views of a lost site's rename. After `declare-lost --let-in` it lists the freed bytes of that rename's late file as missing, and is
never caught up. `declare-lost` cannot give them up. No file is affected.

**Cause.** Not traced.

**Test.** The script of this name, which is marked as expected to fail.
