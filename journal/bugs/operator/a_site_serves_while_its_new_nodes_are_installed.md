# Starting the first of several new nodes stopped a sound site

**Found by.** An independent test of the operator's commands.

**How it showed.** `grow` added five machines to a site of three. Once the first was installed, the site gave no views until
enough others ran. With three more, `plait flush` failed. Nobody had run `apply`.

**Cause.** The first new node introduced its file's topology, which has all new members. Those that did not run counted against
every majority, and as machines that might hide a write.

**Fix.** A node that has never caught up says whom it has heard. Others take its topology only if that has every node which it
adds to an existing site. `apply` sends it regardless, unless a site would lose its majority by that. Cost: new nodes of several
sites, or beside one that fails to start, wait for `apply`.

**Test.** The case of this name.
