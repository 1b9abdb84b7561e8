"""The `plait` command."""

import signal
import sys

from . import _native


def main() -> None:
    # Python would only note a Ctrl-C for later, and the command never returns to it.
    if signal.getsignal(signal.SIGINT) is signal.default_int_handler:
        signal.signal(signal.SIGINT, signal.SIG_DFL)
    # Python ignores this signal, and so would the command of `plait run`.
    signal.signal(signal.SIGXFSZ, signal.SIG_DFL)
    # -P keeps a `plait.py` in the working directory from standing in for this package.
    sys.exit(_native.run_command(sys.executable, ["-P", "-m", "plait"], ["plait", *sys.argv[1:]]))


if __name__ == "__main__":
    main()
