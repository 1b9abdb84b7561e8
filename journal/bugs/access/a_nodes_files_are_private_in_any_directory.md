# A node's secrets are readable by every local user

**Found by** an independent test of access control.

**How it showed.** A node started under umask 022 in an existing, empty data directory of mode 755. Any local user could then read its index, and its policy files, which hold the vouchers' secrets. With mode 700, as the manual advises, nothing was exposed.

**Cause.** The store's `create` sets mode 700 only on directories that it makes itself. The registers and `index/` follow the umask.

**Fix.** A node closes its data directory to all other users at each start, which also covers files that are already there. If it may not change the mode, it refuses to start, and says what to do.

**Test.** `tests/faults/access/a_nodes_files_are_private_in_any_directory.py`.
