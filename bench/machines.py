"""Times builds of Plait and the bare acknowledgement path in turn, on the same separate machines.

Run it on every machine, with the same arguments but for --me. A step is BUILD:RATE[:OPTION=VALUE...], with
RATE in writes a second for each machine, and gets a new cluster. The first machine prints a line for each
step, and keeps the reports in --out, for phases.py. It hands out the clusters' keys in the
clear, so use a closed network.
"""

import argparse
import base64
import contextlib
import gzip
import json
import os
import resource
import shutil
import signal
import socket
import subprocess
import sys
import time
from collections.abc import Iterator
from dataclasses import dataclass, fields
from pathlib import Path
from statistics import median
from typing import Any

import gauges
import phases
from meeting import Meeting

SITES = ("arden", "brisk", "corvel")

Word = str | Path
Report = dict[str, Any]


@dataclass
class Step:
    text: str
    build: str
    rate: int
    seconds: int = 60
    size: str = "4k"
    #: Writer processes on each machine, each with one session.
    processes: int = 12
    #: 1 for the hand-off's --workflow.
    workflow: int = 0
    #: 1 for the build's bare acknowledgement path instead of Plait.
    bare: int = 0
    #: Milliseconds between the bare path's batches.
    batch_gap: int = 3
    #: 1 for the most that the machines can send, receive and sync at once, whatever RATE is.
    ring: int = 0
    remote_copies: int = 0
    retention: str = ""
    #: Stop 1% of the writers, and at each site kill one node and pause another for this many seconds.
    faults: int = 0
    #: Afterwards, time cold gets and new sessions on this many machines.
    probes: int = 0
    #: Record with perf on this many machines.
    profiles: int = 0


def parse_step(text: str) -> Step:
    build, rate, *options = text.split(":")
    types: dict[str, Any] = {field.name: field.type for field in fields(Step)[3:]}
    pairs = (option.split("=", 1) for option in options)
    try:
        return Step(text, build, int(rate), **{name: types[name](value) for name, value in pairs})
    except KeyError as name:
        raise argparse.ArgumentTypeError(f"{name} is not one of {', '.join(types)}") from None


def output_of(*command: Word) -> str:
    return subprocess.run(command, stdout=subprocess.PIPE, text=True, check=True).stdout


def sleep_until(moment: float) -> None:
    time.sleep(max(0.0, moment - time.time()))


class Turn:
    """One machine's part in one step."""

    def __init__(self, args: argparse.Namespace, meeting: Meeting, number: int, step: Step) -> None:
        self.meeting, self.step, self.me = meeting, step, args.me
        self.hosts: list[str] = args.hosts
        self.port: int = args.port
        self.program: Path = args.builds / step.build
        self.dir: Path = args.dir / "step"
        self.prefix = args.out / f"{number:02}-{step.build}-{step.rate}"
        self.per_site = len(self.hosts) // len(SITES)
        self.lead = 2 + len(self.hosts) / 30
        self.copies = [f"--remote-copies={step.remote_copies}"] if step.remote_copies else []
        self.stack = contextlib.ExitStack()
        self.node: subprocess.Popen[bytes] | None = None
        self.start = 0

    def spawn(self, *command: Word, **options: Any) -> subprocess.Popen[bytes]:
        process = self.stack.enter_context(subprocess.Popen(command, **options))
        self.stack.callback(process.kill)
        return process

    def take(self) -> Report:
        self.dir.mkdir(parents=True)
        with self.stack:
            self.stack.callback(os.sync)
            self.stack.callback(shutil.rmtree, self.dir)
            if self.step.ring:
                return self.ring()
            with gauges.Gauges(
                self.dir, self.program, lambda: self.node.pid if self.node else None
            ) as meters:
                report = self.bare() if self.step.bare else self.hand_off()
            return report | self.gather(meters.readings)

    def gather(self, readings: list[gauges.Reading]) -> Report:
        """Keeps every machine's gauges on the first."""

        def save(machines: list[Report]) -> list[Report]:
            record = {"start": self.start, "sites": len(SITES), "machines": machines}
            Path(f"{self.prefix}.gauges.gz").write_bytes(gzip.compress(json.dumps(record).encode(), 1))
            fullest = {"fullest_disks": phases.fullest_disks(phases.machines_of(record), len(SITES))}
            return [fullest, *({} for _ in machines[1:])]

        own = {"cores": os.cpu_count(), "processor": gauges.processor(), "readings": readings}
        report: Report = self.meeting.hold(own, save)
        return report

    def agree_on_start(self) -> int:
        """Meanwhile sends each machine of the site a packet, since a network can be slow with the first."""
        self.start, first = self.meeting.moment(self.lead), self.me - self.me % self.per_site
        for host in self.hosts[first : first + self.per_site]:
            family, kind, *_, address = socket.getaddrinfo(host, self.port, type=socket.SOCK_DGRAM)[0]
            with socket.socket(family, kind) as sender:
                sender.sendto(b"", address)
        return self.start

    def deploy(self, _: list[None]) -> list[dict[str, str]]:
        """Makes a cluster, and returns each machine's files."""
        cluster, hosts = self.dir / "cluster", self.dir / "hosts"
        sites = [site for site in SITES for _ in range(self.per_site)]
        hosts.write_text(
            "".join(f"{site} {host}:{self.port}\n" for site, host in zip(sites, self.hosts, strict=True))
        )
        nodes = output_of(
            self.program, "init", cluster, "--hosts", hosts, "--data", self.dir / "data", *self.copies
        )
        return [
            {file.name: file.read_text() for file in (cluster / line.split()[0]).iterdir()}
            | {"client.toml": (cluster / f"{site}.toml").read_text()}
            for site, line in zip(sites, nodes.splitlines(), strict=True)
        ]

    def start_node(self) -> subprocess.Popen[bytes]:
        with open(f"{self.prefix}.log", "a") as log:
            self.node = self.spawn(self.program, "node", "--config", self.dir / "node.toml", stderr=log)
        return self.node

    def hand_off(self) -> Report:
        step, machines = self.step, len(self.hosts)
        for name, text in self.meeting.hold(None, self.deploy).items():
            retention = f'retention = "{step.retention}"\n' if step.retention and name == "node.toml" else ""
            (self.dir / name).write_text(retention + text)
        node, plait = self.start_node(), [str(self.program), f"--config={self.dir / 'client.toml'}"]
        if self.me % self.per_site == 0:
            output_of(*plait, "health", "--strict", "--wait=5m")
        start = self.agree_on_start()
        if self.me == 0:
            print(f"{step.text} starts at {start}", file=sys.stderr, flush=True)
        run = [
            f"--run={start}",
            f"--sites={','.join(f'{site}={self.per_site}' for site in SITES)}",
            f"--processes={step.processes}",
            f"--writers={step.processes * machines}",
            f"--readers={self.per_site}",
            f"--rate={step.rate * machines}",
            f"--seconds={step.seconds}",
            f"--size={step.size}",
            *["--workflow"] * step.workflow,
            f"--stopped={int(step.faults > 0)}",
            f"--patience={max(60, step.seconds)}",
            "--verify=1",
        ]
        own = [
            f"--part={self.me}",
            f"--start={start}",
            f"--server-pid={node.pid}",
            f"--out={self.dir}/result",
        ]
        part = self.spawn(*plait, "bench", "part", *run, *own)
        if self.me < step.profiles:
            self.profile(start)
        if step.faults:
            self.disturb(node, start)
        part.wait()
        report = self.merge()
        if self.me % self.per_site == 0:
            Path(f"{self.prefix}.status").write_text(output_of(*plait, "status", "--json"))
        if self.me < step.probes:
            Path(f"{self.prefix}.probe").write_text(output_of(*plait, "bench", "probe", "--json", *run))
        self.meeting.moment(0)
        return report

    def bare(self) -> Report:
        start = self.agree_on_start()
        hosts = ",".join(f"{host}:{self.port}" for host in self.hosts)
        load = [
            f"--rate={self.step.rate * len(self.hosts)}",
            f"--seconds={self.step.seconds}",
            f"--size={self.step.size}",
            f"--writers-each={self.step.processes}",
            f"--batch-gap={self.step.batch_gap}",
        ]
        own = [f"--part={self.me}", f"--start={start}", f"--out={self.dir}/result"]
        self.spawn(
            self.program, "bench", "limit", self.dir, f"--hosts={hosts}", *load, *own, *self.copies
        ).wait()
        return self.merge()

    def ring(self) -> Report:
        first = self.me - self.me % self.per_site
        after = self.hosts[first + (self.me + 1) % self.per_site]
        ends = [
            f"--listen=0.0.0.0:{self.port}",
            f"--to={after}:{self.port}",
            f"--seconds={self.step.seconds}",
        ]
        sleep_until(self.meeting.moment(1))
        figures = output_of(self.program, "bench", "limit", self.dir, "--json", *ends)
        own = json.loads(figures.splitlines()[0])["value"]
        rates = self.meeting.hold(own, lambda rates: [sorted(rates), *([] for _ in rates[1:])])
        return {"ring_mb_per_s": rates}

    def profile(self, start: int) -> None:
        sleep_until(start + self.step.seconds / 4)
        data, seconds = self.dir / "perf.data", str(min(self.step.seconds / 2, 20))
        output_of("perf", "record", "-q", "-a", "-e", "cpu-clock", "-F", "1999", "-o", data, "sleep", seconds)
        self.stack.callback(self.report_profile, data)

    def report_profile(self, data: Path) -> None:
        text = output_of(
            "perf", "report", "-q", "-n", "--stdio", "-t", "\t", "--sort=pid,dso,sym", "-i", data
        )
        Path(f"{self.prefix}.profile").write_text(text)

    def disturb(self, node: subprocess.Popen[bytes], start: int) -> None:
        """Kills each site's second node after two fifths of the window, and pauses its third after three."""
        place, fifth = self.me % self.per_site, self.step.seconds / 5
        if place == 1:
            sleep_until(start + 2 * fifth)
            node.kill()
            time.sleep(self.step.faults)
            self.start_node()
        elif place == 2:
            sleep_until(start + 3 * fifth)
            node.send_signal(signal.SIGSTOP)
            time.sleep(self.step.faults)
            node.send_signal(signal.SIGCONT)

    def merge(self) -> Report:
        """The report on the first machine, and nothing on the others. Each keeps one of its own part."""

        def add_up(results: list[str]) -> list[Report]:
            files = {self.dir / f"{number}.result": result for number, result in enumerate(results) if result}
            for file, result in files.items():
                file.write_bytes(base64.b64decode(result))
            merged = subprocess.run(
                [self.program, "bench", "merge", "--json", *files], stdout=subprocess.PIPE
            )
            Path(f"{self.prefix}.json").write_bytes(merged.stdout)
            return [json.loads(merged.stdout or "{}"), *({} for _ in results[1:])]

        file = self.dir / "result"
        own = subprocess.run([self.program, "bench", "merge", "--json", file], capture_output=True)
        Path(f"{self.prefix}.own").write_bytes(own.stdout)
        report: Report = self.meeting.hold(
            base64.b64encode(file.read_bytes() if file.exists() else b"").decode(), add_up
        )
        return report


def summary(report: Report) -> Iterator[str]:
    if rates := report.get("ring_mb_per_s"):
        yield f"{sum(rates):.0f} MB/s in all"
        yield f"least {rates[0]:.0f}, median {median(rates):.0f}, most {rates[-1]:.0f}"
        return
    if "acked" not in report:
        yield "no result"
        return
    yield "ack {ack_p50_ms:.1f} {ack_p99_ms:.1f} {ack_max_ms:.0f} ms".format(**report)
    if "calm_seconds" in report:
        for name in ("sound_machines", "calm_seconds"):
            yield "{} {ack_p99_ms:.1f} ms ({percent:.0f}%)".format(name, **report[name])
        for name in ("first_minute", "last_minute"):
            yield "{} {ack_p99_ms:.1f} {visible_p99_ms:.0f} ms".format(name, **report[name])
    if machines := report.get("machines"):
        shares = (
            "{servers:.0f}+{generators:.0f}+{rest:.0f}% {stolen:.0f}% stolen {switches_per_s:.0f} switches"
        )
        yield shares.format(**machines[len(machines) // 2])
    yield "drain {drain_s:.1f} s, {wrong} wrong, {errors} errors".format(**report)
    if report["sampled"]:
        yield "visible {visible_p50_ms:.0f} {visible_p99_ms:.0f} {visible_max_ms:.0f} ms".format(**report)
        node, generator = (
            1e6 * report[f"{name}_cpu_s"] / max(1, report["acked"]) for name in ("server", "generator")
        )
        yield f"CPU {node:.0f}+{generator:.0f} us a write"
        yield "fullest disks " + " ".join(f"{it:.2f}x" for it in report["fullest_disks"])
        yield ", ".join(report["not_fresh_because"]) or "fresh"
    if stages := report.get("stages"):
        yield "stages " + " ".join("{mean_ms:.1f}/{p99_ms:.0f}".format(**stage) for stage in stages)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "--hosts",
        type=lambda file: Path(file).read_text().split(),
        required=True,
        help="a file of addresses: three equal sites, in order",
    )
    parser.add_argument("--me", type=int, required=True, help="this machine's place in that file, from 0")
    parser.add_argument("--builds", type=Path, required=True, help="a folder with the program of each BUILD")
    parser.add_argument("--dir", type=Path, required=True, help="for the data; the same on every machine")
    parser.add_argument("--out", type=Path, required=True, help="for reports, logs and profiles")
    parser.add_argument("--port", type=int, default=7400, help="the nodes' port; this script takes the next")
    parser.add_argument("steps", type=parse_step, nargs="+", metavar="STEP")
    args = parser.parse_args()
    if len(args.hosts) % len(SITES) or not 0 <= args.me < len(args.hosts):
        parser.error("give three equal sites, and a --me among them")
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    os.umask(0o077)
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    args.out.mkdir(parents=True, exist_ok=True)
    meeting = Meeting((args.hosts[0], args.port + 1), args.me, len(args.hosts))
    for number, step in enumerate(args.steps):
        report = Turn(args, meeting, number, step).take()
        if args.me == 0:
            print(step.text, *summary(report), sep=" | ", flush=True)


if __name__ == "__main__":
    main()
