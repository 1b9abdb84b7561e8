# A piped command made a private file readable

**Found by.** An independent test of the commands.

**How it showed.** `plait put -` undid a `chmod` that came while it waited. `plait append -` made a rotated log anew with mode 644.

**Cause.** Both took the mode from one look at their start.

**Fix.** Each commit looks [under its claim](../../looks-under-claims.md). A new private log gets its mode before its first byte.

**Cost.** None.

**Test.** `tests/faults/clients/a_piped_command_keeps_a_private_file_private.py`.
