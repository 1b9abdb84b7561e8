# A reader's lock outlived its process

**Found by** an independent test of the mount.

**How it showed.** A shared `fcntl` lock blocked writers after its process had ended, while a child kept the descriptor.

**Cause.** Read-only files were opened with `FOPEN_NOFLUSH`, and a flush is the kernel's only word that an owner's locks
end.

**Fix.** Every close flushes. For a reader that only ends its locks, and costs one more call from the kernel to the
mount.

**Test.** `tests/faults/locks/a_lock_through_a_read_only_file_ends_with_its_process.py`.
