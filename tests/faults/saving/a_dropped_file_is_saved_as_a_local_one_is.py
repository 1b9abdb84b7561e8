"""A program writes `json.dump(x, fs.open(path, "w"))`, or closes fsspec's zip file system over a `plait://`
URL, and exits 0. With fsspec's local file system both files are saved. With Plait they must be saved too, or
the program must fail. The control closes the files."""

import sys

from rig import TMP, at, check, run, up, verdict

CONTROL = "control" in sys.argv
up()
PROGRAMS = {
    "json": "json.dump([1], f := fsspec.open(url, 'w').open())" + ("; f.close()" if CONTROL else ""),
    "zip": "z = fsspec.filesystem('zip', fo=url, mode='w'); z.pipe_file('a', b'x'); z.close()"
    + ("; z.fo.close()" if CONTROL else ""),
}
for name, program in PROGRAMS.items():
    for url in f"file://{TMP}/{name}", f"plait://c/{name}":
        code = run(
            sys.executable, "-c", f"import fsspec, json\ndef main(url):\n    {program}\nmain({url!r})"
        ).returncode
    check(f"local {name} (control)", (TMP / name).stat().st_size, "saved")
    check(name, code or at().exists(name), f"exit code {code}, saved: {at().exists(name)}")

verdict("a saved file, or a failure")
