# A job whose `TMPDIR` was in the mount could not start a `multiprocessing` manager

**How it showed.** `PermissionError`, where the manager or a fork server bound its socket.

**Cause.** The mount refused to make a socket.

**Fix.** A socket is a kind of file, of which only the name is stored, as of a FIFO. The kernel connects programs within one mount. A download makes the name; an upload still refuses one.

**Test.** `test_a_socket_works_within_its_mount_and_is_a_name_elsewhere` in `tests/test_mount_posix.py`.
