"""`plait run`, and the example workflows."""

import os
import shutil
import signal
import subprocess
import sys
from pathlib import Path

import pytest
from harness import BINARY, PATIENCE, eventually, run

EXAMPLES = Path(__file__).parents[1] / "examples"


@pytest.fixture
def job(cluster, container, tmp_path):
    """Runs a script in a mount, and returns its output."""
    (top := tmp_path / "a mount").mkdir()

    def start(site, script, *options, code=0):
        command = ["sh", "-ec", f'cd "$0"; {script}', top]
        done = cluster.run(site, "run", *options, container, top, "--", *command, code=code)
        assert not os.path.ismount(top)
        return done.stdout

    return start


def test_the_next_run_at_the_site_reads_all_output(job):
    for number in range(1, 6):
        assert job("arden", "echo line >> log; wc -l < log") == b"%d\n" % number


def test_a_token_carries_the_output_to_another_site(job, tmp_path):
    job("brisk", "seq 100000 > numbers", "--token-file", token := tmp_path / "token")
    assert job("corvel", "tail -n 1 numbers", "--after", token.read_text().strip()) == b"100000\n"


def test_a_failed_command_keeps_its_code_and_its_output(job):
    job("arden", "echo partial > out; exit 3", "--flush", code=3)
    job("arden", "echo killed >> out; kill -9 $$", code=137)
    assert job("arden", "cat out") == b"partial\nkilled\n"


def test_a_signal_reaches_the_command_and_its_last_words_are_saved(cluster, container, tmp_path):
    script = """cd "$0"; trap 'echo bye > last; exit 7' TERM; echo; while :; do sleep 0.1; done"""
    with cluster.spawn("arden", "run", container, tmp_path, "--", "sh", "-c", script, tmp_path) as job:
        job.stdout.readline()
        job.send_signal(signal.SIGTERM)
        assert job.wait(PATIENCE) == 7
    assert cluster.run("arden", "cat", f"{container}/last").stdout == b"bye\n"


def test_a_terminals_key_reaches_the_command_once(cluster, container, tmp_path):
    count = """
import signal, time
got = []
signal.signal(signal.SIGINT, lambda *_: got.append(1))
print(flush=True)
while not got:
    time.sleep(0.01)
time.sleep(1)
raise SystemExit(10 + len(got))
"""
    keys, terminal = os.openpty()
    step = [BINARY, "--config", cluster.config("arden"), "run", container, tmp_path, "--"]
    command = [
        "env",
        "--default-signal=INT",
        "setsid",
        "--ctty",
        "--wait",
        *step,
        sys.executable,
        "-c",
        count,
    ]
    with subprocess.Popen(command, stdin=terminal, stdout=subprocess.PIPE) as job:
        job.stdout.readline()
        os.write(keys, b"\x03")
        assert job.wait(PATIENCE) == 11
    for end in (keys, terminal):
        os.close(end)


def test_it_waits_for_what_the_command_leaves_running(job):
    job("arden", "(sleep 1; (sleep 1; echo late > out) &) >/dev/null 2>&1 &")
    job("arden", "exec 3>> out; setsid sh -c 'sleep 1; echo daemon >&3' >/dev/null 2>&1 &")
    assert job("arden", "cat out") == b"late\ndaemon\n"


@pytest.mark.parametrize("proc", ["--mount-proc", "--mount"], ids=["own proc", "outer proc"])
def test_it_waits_in_a_container_whose_session_began_outside(cluster, container, tmp_path, proc):
    enter = ["--user", "--map-root-user", "--pid", "--fork", proc]
    step = [BINARY, "--config", cluster.config("arden"), "run", container, tmp_path, "--"]
    script = 'cd "$0"; (sleep 1; echo late > out) >/dev/null 2>&1 &'
    run(*enter, *step, "sh", "-c", script, tmp_path, binary="unshare")
    assert cluster.run("arden", "cat", f"{container}/out").stdout == b"late\n"


@pytest.mark.parametrize(
    "start, code, message",
    [
        ("sleep 99", 125, b"is still running"),
        ("setsid sleep 99 3> out", 125, b"open for writing"),
        ("setsid sleep 99", 0, b""),
    ],
)
def test_it_fails_if_a_writer_does_not_end_and_leaves_a_daemon_alone(
    cluster, container, tmp_path, start, code, message
):
    command = ["sh", "-c", f'cd "$0"; echo kept > f; {start} >/dev/null 2>&1 & echo $!', tmp_path]
    done = cluster.run("arden", "run", "--timeout", "5", container, tmp_path, "--", *command, code=None)
    os.kill(int(done.stdout), signal.SIGKILL)
    assert (done.returncode, message in done.stderr) == (code, True)
    assert cluster.run("arden", "cat", f"{container}/f").stdout == b"kept\n"


def test_it_does_not_wait_for_the_reader_of_its_own_output(cluster, container, tmp_path):
    plait = [BINARY, "--config", cluster.config("arden"), "run", container, tmp_path, "--", "echo", "said"]
    assert subprocess.check_output(["bash", "-c", 'exec "$@" > >(cat)', "-", *plait]) == b"said\n"


def test_a_token_file_exists_only_after_a_success(job, tmp_path):
    job("arden", "true", "--token-file", token := tmp_path / "token")
    assert token.read_text().startswith("tok_")
    job("arden", f"[ ! -e {token} ]; exit 3", "--token-file", token, code=3)
    assert os.listdir(tmp_path) == ["a mount"]
    assert job("arden", "true", "--token-file", "/dev/stdout").startswith(b"tok_")


def test_a_failure_has_a_token_of_its_own(job, tmp_path):
    good, bad = tmp_path / "good", tmp_path / "bad"
    options = "--token-file", good, "--failure-token-file", bad
    job("brisk", "seq 100000 > half; kill -9 $$", *options, code=137)
    assert not good.exists()
    assert job("corvel", "tail -n 1 half", "--after", bad.read_text().strip()) == b"100000\n"
    job("brisk", "true", *options)
    assert good.exists() and not bad.exists()
    bad.write_text("earlier")
    run("run", f"--failure-token-file={bad}", "--no-such-option", code=2)
    assert not bad.exists()


@pytest.mark.parametrize("rest", [["--help"], ["-h"], ["c", "dir", "--help"]])
def test_asking_for_help_spares_the_token_file(tmp_path, rest):
    (token := tmp_path / "token").write_text("earlier")
    assert b"Usage" in run("run", "--token-file", token, *rest).stdout
    assert token.read_text() == "earlier"


def test_a_flush_that_cannot_succeed_leaves_no_token_and_ends_at_a_signal(new_cluster, tmp_path):
    cluster = new_cluster("--sites", "arden,brisk", "--rtt", "0")
    (top := tmp_path / "top").mkdir()
    cluster.dev("partition", "arden")
    cluster.run("arden", "put", "-", "c/only-here", input=b"data")
    step = ["run", "--flush", "--token-file", tmp_path / "token", "c", top]
    cluster.run("arden", *step, "--timeout", "5", "--", "cat", top / "only-here", code=125)
    with cluster.spawn(
        "arden", *step, "--timeout", "1h", "--", "sh", "-c", 'echo > "$0/f"; echo', top
    ) as job:
        job.stdout.readline()
        eventually(lambda: not os.path.ismount(top))
        job.terminate()
        assert job.wait(PATIENCE) == 125
    assert os.listdir(tmp_path) == ["top"]


@pytest.mark.parametrize("plait", [[BINARY], [sys.executable, "-m", "plait"]], ids=["binary", "python"])
def test_the_command_has_the_callers_environment(cluster, container, tmp_path, plait):
    env = {name: value for name, value in os.environ.items() if not name.startswith(("LC_", "LANG"))}
    show = [
        "sh",
        "-c",
        "env | sort; cat /proc/self/limits; ls /proc/self/fd; grep 'Sig[BI]' /proc/self/status",
    ]
    within = [*plait, "--config", cluster.config("arden"), "run", container, tmp_path, "--", *show]
    outputs = [subprocess.check_output(["prlimit", "--nofile=1000:", *it], env=env) for it in (show, within)]
    assert outputs[0] == outputs[1]


def test_tmpdir_may_lie_in_the_mount(cluster, container, tmp_path):
    script = (
        "import tempfile; f = tempfile.TemporaryFile(buffering=0); f.write(b'x'); f.seek(0); print(f.read())"
    )
    command = ["run", container, tmp_path, "--", sys.executable, "-c", script]
    assert cluster.run("arden", *command, env={**os.environ, "TMPDIR": tmp_path}).stdout == b"b'x'\n"


@pytest.fixture
def slurm_step(cluster, container, tmp_path):
    """Starts a script as `sbatch` would."""

    def start(script, **more):
        env = {
            **os.environ,
            "PATH": f"{Path(BINARY).parent}:{os.environ['PATH']}",
            "PLAIT_CONFIG": cluster.config("arden"),
            "PLAIT_DIR": tmp_path / "work",
            "SLURM_JOB_ID": "1",
            **more,
        }
        command = ["bash", EXAMPLES / "slurm/step.sbatch", container, "sh", "-ec", script]
        return subprocess.Popen(command, env=env, cwd=tmp_path, stdin=subprocess.PIPE, stdout=subprocess.PIPE)

    return start


def test_a_slurm_step_does_not_take_an_empty_token_for_none(slurm_step, tmp_path):
    def step(**env):
        return slurm_step("echo ran", **env).communicate()[0]

    assert step() == step(AFTER=(tmp_path / "plait-1.token").read_text().strip()) == b"ran\n"
    assert step(AFTER="") == b""


def test_a_slurm_step_follows_the_absolute_links_of_one_that_runs_beside_it(slurm_step):
    if subprocess.run(["unshare", "--map-current-user", "--mount", "true"]).returncode:
        pytest.skip("needs namespaces")
    with slurm_step('echo data > file; ln -s "$PWD/file" link; echo made; cat') as first:
        assert first.stdout.readline() == b"made\n"
        assert slurm_step("cat link", SLURM_JOB_ID="2").communicate()[0] == b"data\n"
    assert first.returncode == 0


def test_its_own_failures_have_their_own_codes(cluster, container, tmp_path):
    def fails(code, *args):
        return cluster.run("arden", "run", *args, code=code).stderr

    assert b"no-such-program" in fails(127, container, tmp_path, "--", "no-such-program")
    assert b"cannot mount" in fails(125, container, tmp_path / "missing", "--", "true")
    assert b"bad container name" in fails(125, "a/b", tmp_path, "--", "true")
    assert b"token" in fails(125, "--token-file", tmp_path / "no/token", container, tmp_path, "--", "true")
    assert not os.path.ismount(tmp_path)


def test_a_command_started_in_the_directory_writes_to_the_container(cluster, container, tmp_path):
    cluster.run("arden", "run", container, ".", "--", "touch", "out", cwd=tmp_path)
    assert os.listdir(tmp_path) == []
    assert cluster.run("arden", "cat", f"{container}/out").stdout == b""


@pytest.mark.parametrize(("opening", "code"), [("2>", 125), ("2>>", 125), ("7>", 125), ("7<", 0), ("<", 0)])
def test_no_output_goes_to_a_file_that_the_mount_hides(cluster, container, tmp_path, opening, code):
    (tmp_path / "log").touch()
    command = [BINARY, "--config", cluster.config("arden"), "run", container, tmp_path, "--", "true"]
    done = subprocess.run(
        ["sh", "-c", f'"$@" {opening} log', "sh", *command], cwd=tmp_path, capture_output=True
    )
    assert done.returncode == code
    assert (b"the mount would hide" in done.stderr + (tmp_path / "log").read_bytes()) == bool(code)


def test_a_directory_takes_one_mount(cluster, container, mount):
    assert b"already" in cluster.run("arden", "run", container, mount(), "--", "true", code=125).stderr


def test_modes_bind_a_user_other_than_root(cluster, container, tmp_path):
    script = """cd "$0"; mkdir d; echo kept > d/f; chmod 444 d/f; chmod 555 d
        echo lost > d/f; rm -f d/f; mkdir d/e; [ -w d/f ] || cat d/*"""
    as_user = ["unshare", "--map-user=1000", "--map-group=1000", "--mount", "--keep-caps"]
    plait = [BINARY, "--config", cluster.config("arden"), "run", container, tmp_path, "--"]
    done = subprocess.run([*as_user, *plait, "sh", "-c", script, tmp_path], capture_output=True)
    assert (done.stdout, done.stderr.count(b"Permission denied")) == (b"kept\n", 3), done.stderr


@pytest.mark.timed
@pytest.mark.timeout(900)
def test_the_history_checker_passes_with_mounts_under_faults(tmp_path):
    check = [BINARY, "check", "run", "--mounts", "--seconds=20", "--rate=100", "--dir", tmp_path / "check"]
    subprocess.run(check, check=True)
    record = run("check", "show", tmp_path / "check/records/mount-arden.1").stdout
    assert all(word in record for word in (b"Acked", b"Appends([", b"Install("))


def example(name, *args, **env):
    env = {**os.environ, "PLAIT": BINARY, **env}
    return subprocess.run(
        [EXAMPLES / name / "run.sh", *args], env=env, check=True, stdout=subprocess.PIPE
    ).stdout


@pytest.mark.timeout(900)
@pytest.mark.skipif(
    not all(map(shutil.which, ["snakemake", "minimap2", "samtools", "bcftools", "getfattr"])),
    reason="the tools in examples/README.md are not installed",
)
def test_the_snakemake_workflow_runs_across_three_sites(tmp_path):
    assert example("snakemake", tmp_path).endswith(b"Brisk has all the results\n")


@pytest.mark.timeout(900)
@pytest.mark.skipif(not shutil.which("cromwell"), reason="Cromwell is not installed")
def test_the_cromwell_workflow_runs_on_a_mount(cluster, container):
    assert example("cromwell", container, PLAIT_CONFIG=cluster.config("arden")) == b"500500\n"


def test_a_run_that_cannot_read_its_root_leaves_the_directory_fit_for_the_next(new_cluster, tmp_path):
    cluster = new_cluster("--sites=arden,brisk", "--nodes=2", "--rtt=10")
    cluster.run("arden", "put", "--flush", "-", "test/input")
    cluster.dev("partition", "arden")
    cluster.kill(*(nodes := cluster.nodes("arden")))
    for node in nodes:
        cluster.dev("start", node)
    # The site takes sessions, and gives them no view.
    cluster.connect("arden").put("input", b"")
    (top := tmp_path / "mount").mkdir()
    try:
        cluster.run("arden", "run", "--timeout=2", "test", top, "--", "true", code=125)
        assert os.listdir(top) == []
        cluster.dev("heal")
        assert cluster.run("arden", "run", "test", top, "--", "ls", top).stdout == b"input\n"
    finally:
        subprocess.run(["fusermount3", "-uq", top])
