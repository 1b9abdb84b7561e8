"""Arden flushes `log` and `log.old`. A job appends more to `log` than fits at Brisk, renames it to `log.old`, and
begins a new `log`. Arden is lost. The operator retires it, and declares lost what the status lists. The flushed part
of the log must be readable at Brisk: in some file, or in a snapshot that the command has taken. With `control`, no new
log is begun."""

import sys

from _rotated_log import judge, lose_arden, rotate
from rig import verdict

rotate(begins_anew="control" not in sys.argv)
lose_arden()
judge()
verdict("the flushed part of the log in some file or snapshot")
