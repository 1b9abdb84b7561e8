"""Runs `plait bench s3` on a site of three nodes with two endpoints, in turn with MinIO with two drives.

It needs a release build of `plait`, and `minio`, on PATH. Each run gets a new store.
Other options go to `plait bench s3`.
"""

import argparse
import contextlib
import json
import statistics
import subprocess
import tempfile
from collections.abc import Iterator
from pathlib import Path

from minio_server import minio


@contextlib.contextmanager
def ours(folder: Path, sites: str) -> Iterator[Path]:
    try:
        subprocess.run(
            ["plait", "dev", "up", folder, "--sites", sites, "--s3"], check=True, capture_output=True
        )
        yield folder / f"{sites.split(',')[0]}.s3.env"
    finally:
        subprocess.run(["plait", "dev", "down", folder], capture_output=True)


@contextlib.contextmanager
def theirs(folder: Path, _sites: str) -> Iterator[Path]:
    with minio(folder) as options:
        file = folder.with_suffix(".env")
        file.write_text(
            f"PLAIT_S3_ENDPOINTS={options['endpoint_url']}\nAWS_REGION=us-east-1\n"
            f"AWS_ACCESS_KEY_ID={options['key']}\nAWS_SECRET_ACCESS_KEY={options['secret']}\n"
        )
        yield file


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--sites", default="arden", help="Plait's sites, of which the first is timed")
    parser.add_argument("--dir", help="where both stores keep their data")
    arguments, others = parser.parse_known_args()
    rows: dict[str, tuple[list[float], list[float]]] = {}
    for _ in range(arguments.runs):
        for column, store in enumerate([ours, theirs]):
            with (
                tempfile.TemporaryDirectory(dir=arguments.dir) as scratch,
                store(Path(scratch, "store"), arguments.sites) as settings,
            ):
                lines = subprocess.check_output(["plait", "bench", "s3", settings, "--json", *others])
            for figure in map(json.loads, lines.splitlines()):
                rows.setdefault(f"{figure['what']}, {figure['unit']}", ([], []))[column].append(
                    figure["value"]
                )
    print("| | Plait | MinIO | Ratio of medians |\n| --- | --- | --- | --- |")
    for row, both in rows.items():
        cells = [" · ".join(f"{value:,.{0 if value >= 100 else 1}f}" for value in values) for values in both]
        print(
            f"| {row} | {' | '.join(cells)} | {statistics.median(both[0]) / statistics.median(both[1]):.2f} |"
        )


if __name__ == "__main__":
    main()
