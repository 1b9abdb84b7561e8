#!/usr/bin/env python3
"""Plants each bug of planted.toml in a scratch copy of the repository, and shows what catches it.

Usage: crates/sim/plant.py [NAME...]. It fails if a bug goes unnoticed or no longer applies.
"""

import os
import re
import shutil
import subprocess
import sys
import tempfile
import tomllib
from pathlib import Path

HERE = Path(__file__).resolve().parent
ROOT = HERE.parent.parent
TEST = ["cargo", "test", "--package", "plait-sim", "--test", "sim"]


def substitute(source: str, old: str, new: str) -> str:
    """Replaces the one place where `old` occurs, however it is laid out."""
    pattern = r"\s*".join(map(re.escape, re.findall(r"\w+|\S", old)))
    planted, count = re.subn(pattern, lambda _: new, source)
    if count != 1:
        sys.exit(f"{old!r} occurs {count} times; update planted.toml")
    return planted


def failures(copy: Path) -> list[tuple[str, str]]:
    """Runs the tests, and gives each that failed with the rule that it names."""
    env = os.environ | {"RUST_BACKTRACE": "0", "CARGO_TARGET_DIR": str(copy / "target")}
    run = subprocess.run(TEST, cwd=copy, env=env, capture_output=True, text=True, check=False)
    if "test result:" not in run.stdout:
        sys.exit(run.stderr)
    panics = re.findall(r"---- (\S+) stdout ----\n.*?panicked at [^\n]*\n([^\n]*)", run.stdout, re.DOTALL)
    rules = [re.match(r"(?:assertion `.*` failed: )?([a-z ]+): ", message) for _, message in panics]
    return [(test, rule[1] if rule else "") for (test, _), rule in zip(panics, rules, strict=True)]


def main() -> int:
    bugs = tomllib.loads((HERE / "planted.toml").read_text())
    names, missed = sys.argv[1:] or list(bugs), 0
    if unknown := [name for name in names if name not in bugs]:
        sys.exit(f"planted.toml has no bug named {unknown[0]!r}")
    with tempfile.TemporaryDirectory() as scratch:
        copy = Path(scratch)
        shutil.copytree(ROOT / "crates", copy / "crates")
        for name in ["Cargo.toml", "Cargo.lock"]:
            shutil.copy(ROOT / name, copy)
        files = {name: copy / "crates" / bugs[name]["file"] for name in names}
        sources = {
            name: substitute(files[name].read_text(), bugs[name]["old"], bugs[name]["new"]) for name in names
        }
        if failed := failures(copy):
            sys.exit(f"the tests fail with no bug planted: {failed}")
        print("| planted bug | scripted cases catch it | random seeds catch it | rules broken |")
        print("| --- | --- | --- | --- |")
        for name in names:
            original = files[name].read_text()
            files[name].write_text(sources[name])
            failed = failures(copy)
            files[name].write_text(original)
            kinds = {test.startswith("seeds::") for test, _ in failed}
            scripted, random = ("yes" if kind in kinds else "no" for kind in (False, True))
            rules = ", ".join(sorted({rule for _, rule in failed} - {"", "assertion failed"}))
            print(f"| {name} | {scripted} | {random} | {rules} |", flush=True)
            missed += not failed
    print(f"\n{len(names) - missed} of {len(names)} caught")
    return 1 if missed else 0


if __name__ == "__main__":
    sys.exit(main())
