"""What the cases on placed containers share."""

import json
import re
import shutil
import sys
import time
from pathlib import Path

from rig import CLUSTER, TMP, at, config, dev, kill, now, run, start

CONTROL = "control" in sys.argv


def said(done):
    return " | ".join((done.stdout + done.stderr).strip().splitlines()[-3:])


def admin(verb, *args):
    """Whether the operator's command succeeded."""
    done = run("plait", "admin", verb, CLUSTER, *args)
    print("admin", verb, *args, "exits", done.returncode, said(done), flush=True)
    return done.returncode == 0


def cli(site, *args, **options):
    return run("plait", "--config", config(site), *args, **options)


def until(holds, seconds=30):
    """The first true result, or the last false one."""
    end = now() + seconds
    while not (result := holds()) and now() < end:
        time.sleep(0.3)
    return result


def only(node):
    """The name of a client file that lists only this node."""
    address = re.search(r'bind = "(.*)"', (CLUSTER / node / "node.toml").read_text())[1]
    text = Path(config(node.rsplit("-", 1)[0])).read_text()
    path = CLUSTER / f"only-{node}.toml"
    path.write_text(re.sub(r"nodes = \[.*?\]", f'nodes = ["{address}"]', text, count=1, flags=re.S))
    path.chmod(0o600)
    return f"only-{node}"


def lost(site, container="genomes", timeout="8"):
    """The bytes of each file that `plait lost` lists and copies out, by path."""
    done = cli(site, "lost", container, "--json", "--timeout", timeout)
    if done.returncode:
        print(f"plait lost at {site} exits {done.returncode}: {said(done)}", flush=True)
    entries = [json.loads(line) for line in done.stdout.splitlines()]
    get = lambda entry: (
        cli(site, "lost", container, "--timeout", timeout, "--get", entry["id"], "-", text=False).stdout
    )
    return {entry["path"]: get(entry) for entry in entries}


def holders(marker, nodes):
    """Those of the nodes whose data directories have these bytes."""
    return [node for node in nodes if run("grep", "-rqaF", marker, CLUSTER / node / "data").returncode == 0]


def force_away(files, site="brisk", staying="arden", through=None):
    """The site is cut off, acknowledges these files, and is taken away with `--force`. So it keeps old copies, which alone have them."""
    dev("partition", site)
    with at(through or site, "genomes") as session:
        session.put_many(files)
    assert admin("place", "genomes", "--sites", staying, "--force")
    dev("heal")
    assert until(lambda: "OLD COPIES" in cli(site, "status").stdout), "the site keeps no old copies"


def misplace(files, nodes):
    """Arden is restored to before `genomes` was placed, and takes these files while it is cut off. So only it has them, as misplaced files."""
    kill(*nodes)
    for node in nodes:
        shutil.copytree(CLUSTER / node, TMP / "backup" / node, ignore=shutil.ignore_patterns("pid", "log"))
    dev("up")
    assert admin("place", "genomes", "--sites", "arden,brisk")
    kill(*nodes)
    for node in nodes:
        shutil.rmtree(CLUSTER / node / "data")
    shutil.copytree(TMP / "backup", CLUSTER, dirs_exist_ok=True)
    dev("partition", "arden")
    start(*nodes)
    for path, data in files.items():
        (session := at("arden", "genomes")).put(path, data)
        session.abort()
    dev("heal")
    assert until(lambda: "MISPLACED" in cli("arden", "status").stdout), "the site has no misplaced files"
    assert until(lambda: lost("arden") == files), "plait lost does not have the files"
