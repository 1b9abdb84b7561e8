# fsspec's `copy` and `get` of a tree left out a file, with no error

**Found by.** An independent test of the clients, used together.

**How it showed.** A copy of a tree must have its files, or fail. S3 and plain writes can leave both `a` and `a/b`. A recursive `copy`, within a container or to another, and a recursive `get` succeeded without `a`. Whoever then removes the source loses that file. It failed in 3 runs of 3, and in 0 of 2 without the trigger.

**Cause.** Both pair their names up from fsspec listings, and ask what each name is. That gives the directory, so `cp_file` and `_download` only make one. Neither asks whether it hides a file.

**Fix.** Both ask of each directory among their sources whether a file has its name too, and raise before they copy anything. A local disk could not hold both.
A hidden symbolic link is not noticed. Neither call would have copied it as a link.

**Cost.** Up to two more reads for each call.

**Test.** The case of this name.
