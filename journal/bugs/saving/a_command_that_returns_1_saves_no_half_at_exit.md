# `sys.exit(main())` saved half a file over a whole one

**How it showed.** `main` opened a `plait://` URL, gave `file.close` to `atexit`, wrote half and returned 1.

**Cause.** Python looks `sys.exit` up before it calls `main`, which is where fsspec first imports Plait. So the wrapper of `sys.exit` was passed by, as it is by `raise SystemExit(1)`.

**Fix.** If an exception with an unknown status has ended the program, a close in an exit handler sends the bytes and leaves the commit to the C library's `on_exit`, which is told the real status.
The files are then saved in order, or kept for `plait lost`. A save that fails makes the status 1.

If a handler goes on to call a site, the files are saved first, since that call must see them and may write their marker. The wrapper of `sys.exit` protects that case too, so it stays.

**Cost.** After such an exit, other processes see the file when this one has ended, and not when `close` returns.

**Test.** The case of this name, and `raise SystemExit(1)` in `tests/test_exits.py`.
