# No snapshot kept what only a site without views had published

**Found by** reading, and then reproduced.

**How it showed.** A site had published a lost range and a file that followed from it, and gave no views. The other site held that file back. `declare-lost --let-in` let in
a log that replaced the file, and the only snapshot was from before it.

**Cause.** A snapshot named its own session's view, and nobody could have a view of that cut until the loss was declared.

**Fix.** A site that gives views writes a snapshot's record that names the other site's cut. It is held back until the declaration, like any log. If no site gives views,
the record is written just after the declaration. The same serves a site behind a gateway, so the command no longer waits for another site to catch up with that one.

**Test.** The case of this name.
