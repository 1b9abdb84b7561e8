# fsspec said that a renewed client file had expired

**Found by.** An independent test of whole workflows.

**How it showed.** A process's credentials expired, and a new client file was issued at the same path. Every fsspec call went on failing, also on a new file system.

**Cause.** A shared session that had ended was opened again with the configuration that it had first loaded.

**Fix.** It reads the file again each time that it reopens. It keeps the old credentials if the file cannot be read, or names another site.

**Cost.** One read of the file for each reopening.

**Test.** The case of this name.
