#!/usr/bin/env python3
"""Plants each bug of planted.toml in a scratch copy of the repository, and shows what catches it.

Random seeds get the first try, and the scripted cases what they miss. It fails if a bug goes unnoticed or no
longer applies. What fails with no bug planted catches nothing.
"""

import argparse
import os
import re
import shutil
import subprocess
import sys
import tempfile
import tomllib
from pathlib import Path
from typing import Any

HERE = Path(__file__).resolve().parent
ROOT = HERE.parent.parent


def substitute(source: str, old: str, new: str) -> str:
    """Replaces the one place where `old` occurs, however it is laid out."""
    pattern = r"\s*".join(map(re.escape, re.findall(r"\w+|\S", old)))
    planted, count = re.subn(pattern, lambda _: new, source)
    if count != 1:
        sys.exit(f"{old!r} occurs {count} times; update planted.toml")
    return planted


class Scratch:
    """A copy of the crates that shares the repository's compiled dependencies."""

    def __init__(self, path: Path, release: bool) -> None:
        self.path, self.profile = path, "release" if release else "debug"
        shutil.copytree(ROOT / "crates", path / "crates", copy_function=shutil.copy)
        shutil.copy(ROOT / "Cargo.lock", path)
        # Another version keeps what it compiles apart from the repository's own crates.
        manifest = re.sub(
            r'(?m)^version = "(.*)"', r'version = "\1+planted"', (ROOT / "Cargo.toml").read_text()
        )
        (path / "Cargo.toml").write_text(manifest)

    def run(self, *command: str | Path) -> subprocess.CompletedProcess[str]:
        env = {"CARGO_BUILD_BUILD_DIR": str(ROOT / "target")} | os.environ
        env |= {"RUST_BACKTRACE": "0", "CARGO_TARGET_DIR": str(self.path / "target")}
        return subprocess.run(command, cwd=self.path, env=env, capture_output=True, text=True, check=False)

    def cargo(self, verb: str, *args: str) -> subprocess.CompletedProcess[str]:
        release = ["--release"] if self.profile == "release" else []
        return self.run("cargo", verb, "--offline", "--workspace", *release, *args)

    def failing_seeds(self, seeds: int, threads: int, most: int) -> dict[str, str]:
        if (build := self.cargo("build", "--bin", "plait-sim")).returncode:
            sys.exit(build.stderr)
        binary = self.path / "target" / self.profile / "plait-sim"
        run = self.run(binary, "seeds", str(seeds), "--threads", str(threads), "--most-failures", str(most))
        return dict(re.findall(r"^(seed \d+) panicked at \S+ (.*)", run.stdout, re.MULTILINE))

    def failing_scripts(self, threads: int) -> dict[str, str]:
        skipped = "--skip", "seeds::", "--skip", "known_issues::"
        run = self.cargo("test", "--test", "sim", "--", *skipped, f"--test-threads={threads}")
        if "test result:" not in run.stdout:
            sys.exit(run.stderr)
        return dict(
            re.findall(r"---- (\S+) stdout ----\n.*?panicked at [^\n]*\n([^\n]*)", run.stdout, re.DOTALL)
        )

    def catch(self, seeds: int, threads: int, known: dict[str, str]) -> str | None:
        """The first failure that is not `known`."""

        def first_new(failures: dict[str, str]) -> str | None:
            return next((f"{test}: {why[:90]}" for test, why in failures.items() if test not in known), None)

        by_seed = first_new(self.failing_seeds(seeds, threads, len(known) + 1))
        return by_seed or first_new(self.failing_scripts(threads))


def planted(bug: dict[str, Any]) -> dict[str, str]:
    """The new text of each file that the bug changes."""
    text = substitute((ROOT / "crates" / bug["file"]).read_text(), bug["old"], bug["new"])
    return {bug["file"]: text} | (planted(bug["also"]) if "also" in bug else {})


def write_all(files: dict[Path, str]) -> None:
    for file, text in files.items():
        file.write_text(text)


def main() -> int:
    bugs = tomllib.loads((HERE / "planted.toml").read_text())
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", metavar="NAME", help="the bugs to plant; all by default")
    parser.add_argument("--sample", action="store_true", help="plant only the few that test.sh does")
    parser.add_argument("--seeds", type=int, default=200, help="how many to try for each bug")
    parser.add_argument("--threads", type=int, default=os.cpu_count())
    parser.add_argument("--release", action="store_true", help="compile for longer, and run seeds faster")
    args = parser.parse_args()
    if unknown := [name for name in args.names if name not in bugs]:
        parser.error(f"planted.toml has no bug named {unknown[0]!r}")
    names = args.names or [name for name, bug in bugs.items() if bug.get("sample") or not args.sample]
    sources = {name: planted(bug) for name, bug in bugs.items()}
    missed = 0
    with tempfile.TemporaryDirectory() as path:
        scratch = Scratch(Path(path), args.release)
        known: dict[str, str] = {}
        # test.sh has just run them all.
        if not args.sample:
            known = scratch.failing_seeds(args.seeds, args.threads, args.seeds) | scratch.failing_scripts(
                args.threads
            )
            if len(known) > 10:
                sys.exit(f"{len(known)} seeds and scripts fail with no bug planted")
            for test in known:
                print(f"{test} fails with no bug planted", flush=True)
        for name in names:
            files = {scratch.path / "crates" / file: text for file, text in sources[name].items()}
            originals = {file: file.read_text() for file in files}
            write_all(files)
            caught = scratch.catch(args.seeds, args.threads, known)
            write_all(originals)
            print(f"{name}: {f'caught by {caught}' if caught else 'MISSED'}", flush=True)
            missed += not caught
    print(f"{len(names) - missed} of {len(names)} caught")
    return 1 if missed else 0


if __name__ == "__main__":
    sys.exit(main())
