# zarr could not make the first write to a container

**How it showed.** `to_zarr` raised "nothing has been written to this container".

**Cause.** zarr first asks whether its store is empty, and listing a container that was never written raises, to catch typing errors.

**Fix.** `find` gives nothing there if it comes through fsspec's async wrapper, which zarr uses. Reading a mistyped store still fails, for its missing metadata.

**Test.** The test of this name.
