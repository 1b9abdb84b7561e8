"""An operator runs random commands without `--force`, on a placed and an ordinary container. Some are interrupted, and
some meet a site that is cut off. Corvel begins with old copies of a third container, which alone have a file.

After each command every acknowledged file can be read, and no disk outside a container's sites has its bytes.
The arguments are the seed and the number of rounds, each of which has every kind of command once."""

import contextlib
import json
import random
import signal
import subprocess
import sys
import tomllib

from _placed import admin, cli, force_away, holders, lost, until
from rig import CLUSTER, at, attempt, check, dev, kill, run, spawn, up, verdict

SEED, ROUNDS = map(int, sys.argv[1:] or (1, 1))
SITES = ["arden", "brisk", "corvel"]
EXPECTED = "every acknowledged file to stay readable, and within its sites"
dice = random.Random(SEED)
files = {"c": {}, "trial": {}}
stopped = set()


def topology():
    return tomllib.loads((CLUSTER / "topology.toml").read_text())


def sites_of(container):
    whole = topology()
    live = [site["name"] for site in whole["site"] if not site.get("retired")]
    for placement in whole["placement"]:
        if container in placement["containers"]:
            members = [it["name"] for it in placement["site"] if it.get("state", "active") == "active"]
            return [site for site in live if site in members]
    return live


def status(site):
    return json.loads(cli(site, "status", "--json", check=True).stdout)


def nodes_of(site):
    return [node["name"] for node in status(site)["nodes"]]


def marker(container):
    return f"<the bytes of {container}>".encode()


def write():
    """Acknowledged at each of a container's sites, and not flushed."""
    for container, written in files.items():
        for site in sites_of(container):
            path, data = f"{site}/{len(written)}", marker(container) + random.randbytes(20_000)
            with at(site, container) as session:
                session.put(path, data)
            written[path] = data


def command(verb, *args):
    """Runs it to its end, or interrupts it. The operator may then run it again."""
    ending, seconds = dice.choice([None, None, signal.SIGINT, signal.SIGKILL]), dice.uniform(0.02, 0.5)
    is_repeated = dice.random() < 0.5
    if ending:
        process = spawn(["plait", "admin", verb, CLUSTER, *args])
        with contextlib.suppress(subprocess.TimeoutExpired):
            process.wait(seconds)
        process.send_signal(ending)
        print("admin", verb, *args, "gets", ending.name, "and exits", process.wait(120), flush=True)
    if is_repeated or not ending:
        admin(verb, *args)


def finish():
    """What the manual says to do after a command was killed."""
    assert until(lambda: admin("apply")), "the cluster takes no change"


def place():
    live = sites_of("c")
    command("place", "trial", "--sites", ",".join(dice.sample(live, dice.randint(1, min(2, len(live))))))


def take_away_a_cut_off_site():
    site = dice.choice(sites_of("trial"))
    if others := [it for it in sites_of("c") if it != site]:
        dev("partition", site)
        write()
        command("place", "trial", "--sites", dice.choice(others))
        dev("heal")


def remove():
    node = dice.choice(nodes_of(site := dice.choice(sites_of("c"))))
    if dice.random() < 0.5:
        command("drain", node, "--wait", "--timeout", "20")
    else:
        kill(node)
    command("remove", node, "--yes")
    finish()
    if node in nodes_of(site):
        run("plait", "dev", "start", CLUSTER, node)
        admin("undrain", node)


def declare_lost():
    site = dice.choice(sites_of("c"))
    dev("partition", site)
    write()
    lanes = sorted(it.name for it in CLUSTER.glob(f"{site}-*/data/lanes/" + "[0-9a-f]" * 16))
    listed = [gap["lane"] for other in sites_of("c") for gap in status(other)["missing"]]
    command("declare-lost", random.choice(listed or lanes), "--yes")
    dev("heal")


def reshard():
    command("shards", dice.choice(sites_of("c")), str(dice.randint(1, 4)))


def retire_corvel():
    command("place", "trial", "--sites", sites_of("c")[0], "--wait", "--timeout", "20")
    command("retire", "corvel", "--yes")


def retire_another():
    command("retire", dice.choice(SITES[:2]), "--yes")


def unreadable(site, container):
    def read():
        with at(site, container, timeout=10) as session:
            return [path for path, data in files[container].items() if session.get(path) != data]

    return attempt(read)


def judge(step):
    finish()
    live = sites_of("c")
    nodes = {site: nodes_of(site) for site in live}
    gone = {it.parent.name for it in CLUSTER.glob("*/data")} - {it for site in live for it in nodes[site]}
    for node in gone - stopped:
        dev("stop", node)
        stopped.add(node)

    def faults():
        found = {f"{it} at {site}": unreadable(site, it) for it in files for site in sites_of(it)}
        found["trial has no site"] = not sites_of("trial")
        found["the old copies are gone"] = "corvel" not in live or lost("corvel") != OLD
        for container, allowed in ("trial", sites_of("trial")), ("genomes", ["arden", "corvel"]):
            outside = [node for site in live if site not in allowed for node in nodes[site]]
            found[f"{container} outside its sites"] = holders(marker(container), outside)
        last.clear()
        last.update((what, fault) for what, fault in found.items() if fault)
        return last

    last = {}
    check(f"after {step}", until(lambda: not faults(), 60), last or "all is well")
    if last:
        verdict(EXPECTED)


OLD = {"only-at-corvel": marker("genomes")}
up("--rtt", "10", "--threads", "1", sites=",".join(SITES), nodes=3)
assert admin("place", "genomes", "--sites", "arden,corvel", "--separate")
assert admin("place", "trial", "--sites", "arden,brisk", "--separate")
force_away(OLD, "corvel")
for _ in range(ROUNDS):
    steps = [place, take_away_a_cut_off_site, remove, declare_lost, reshard, retire_corvel, retire_another]
    for step in dice.sample(steps, len(steps)):
        write()
        step()
        judge(step.__name__)
verdict(EXPECTED)
