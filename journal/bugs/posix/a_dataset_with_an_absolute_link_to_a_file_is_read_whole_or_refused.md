# pandas left out a file that is an absolute link

**Found by.** An independent test of the clients.

**How it showed.** `read_parquet` gave 10 of 20 rows, with no error.

**Cause.** A link that cannot be followed was listed with the type `link`, which pyarrow skips.

**Fix.** pyarrow and Dask are told that it is a file, so they fail if they want it. Raising in the listing would have failed on
links that they ignore.

**Test.** The case of this name.
