# Plait's patches of fsspec looped for ever on a mock

**How it showed.** Once a process had used a `plait://` URL, fsspec's mapper never returned for a `Mock` as its file system.

**Cause.** The patches ask whether a file system wraps Plait's, by following `.fs`. A mock makes up a new one at each step.

**Fix.** Only instances of fsspec's own base class are followed, by their true type and through their `__dict__`, so no foreign code runs.

**Test.** The case of this name.
