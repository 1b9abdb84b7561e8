#!/usr/bin/env bash
# Runs every check. It needs Rust and Python 3.11 or later, and installs cargo-nextest, and Python's tools into .venv.
#   ./test.sh                  everything
#   ./test.sh quick            the tests that take little time, and no linters
#   ./test.sh rust             rustfmt, clippy, the Rust tests and a few planted bugs
#   ./test.sh python [ARG...]  ruff, mypy and the end-to-end tests; the arguments go to pytest
# With OTHER_PYTHON, the path of another release's interpreter, the Python module is tested there too, with the oldest fsspec.
set -euo pipefail
cd "$(dirname "$0")"

# Phases run side by side. Each has a log here, which is printed when the phase ends.
logs=$PWD/target/test-logs
declare -A running
only= pytest=pytest memory=

clock() {
    printf '%d:%02d' $(($1 / 60)) $(($1 % 60))
}

# Runs the function $1 as a phase. A phase that fails does not keep the others from running.
# The background ignores interrupts unless told otherwise, and tests send them.
phase() {
    local began=$SECONDS outcome=passed
    echo "== $(clock "$began") $1 begins"
    (trap - INT QUIT; "$@") >"$logs/$1.log" 2>&1 &
    wait $! || { outcome=FAILED; echo "$1" >>"$logs/failed"; }
    local line
    line="$(clock "$began") to $(clock $SECONDS) $1 $outcome in $(clock $((SECONDS - began)))"
    echo "$line" >>"$logs/times"
    flock "$logs/times" cat "$logs/$1.log" - <<<"== $line"
}

start() {
    phase "$@" &
    running[$1]=$!
}

finish() {
    local name
    for name; do
        [ -z "${running[$name]:-}" ] || wait "${running[$name]}"
        unset "running[$name]"
    done
}

# Ends the run if one of these phases has failed.
need() {
    finish "$@"
    ! grep --quiet --line-regexp --file <(printf '%s\n' "$@") "$logs/failed" || report
}

report() {
    wait
    printf '\n== Phases\n'
    sort --numeric-sort "$logs/times"
    if [ ! -s "$logs/failed" ]; then
        rm -rf "$memory"
        echo "All checks passed in $(clock $SECONDS)."
        exit 0
    fi
    printf '\n== Failed\n'
    while read -r name; do
        echo "$name, in $logs/$name.log"
        sed -nE 's/^(FAILED|ERROR) (tests\/.*)/    \2/p; s/^ +(FAIL|TIMEOUT|SIG[A-Z]+) \[[^]]*\] +(\([^)]*\) )?/    /p' \
            "$logs/$name.log" | cut -c -200 | sort --unique
    done <"$logs/failed"
    [ -z "$memory" ] || echo "The nodes' logs are in $memory."
    exit 1
}

# Runs each command, even after one has failed.
each() {
    local command code=0
    for command; do
        echo "$ $command"
        eval "$command" || code=1
    done
    return $code
}

# $1 for every 32 cores, and at least $2. More cores add nothing.
share() {
    local cores count
    cores=$(nproc)
    count=$(($1 * (cores < 32 ? cores : 32) / 32))
    echo $((count < $2 ? $2 : count))
}

# The rest of this phase gets only the cores that the tests leave idle.
give_way() {
    renice --priority 19 --pid $BASHPID >/dev/null
}

# Rust

build_rust_tests() {
    give_way
    command -v cargo-nextest >/dev/null || cargo install --locked cargo-nextest
    cargo test --workspace --locked --no-run
}

rust_tests() {
    cargo nextest run --workspace --locked "$@"
}

rust_linters() {
    give_way
    # The fuzzers have no lock file of their own: they take the workspace's versions.
    cp Cargo.lock fuzz/
    each 'cargo fmt --all --check' \
        'cargo fmt --manifest-path fuzz/Cargo.toml --check' \
        'cargo test --workspace --locked --doc' \
        'cargo clippy --workspace --all-targets --locked -- -D warnings' \
        'cargo clippy --manifest-path fuzz/Cargo.toml --target-dir target --no-default-features -- -D warnings'
}

planted_bugs() {
    give_way
    crates/sim/plant.py --sample
}

# The arguments go to nextest.
all_of_rust() {
    phase build_rust_tests
    phase rust_tests "$@" &
    phase rust_linters
    phase planted_bugs
    wait
}

# Python

install_tools() {
    [ -x .venv/bin/python ] || python3 -m venv .venv
    .venv/bin/pip install --quiet --disable-pip-version-check --requirement tests/requirements.txt
}

# With the features that the module gives its dependencies, so that maturin compiles none of them again.
build_command() {
    cargo build --locked --package plait-cli --package plait-python --bin plait
    # Building the Rust tests replaces the original while it runs.
    install -D target/debug/plait "$PLAIT_BINARY"
}

build_module() {
    maturin develop
    [ -z "${OTHER_PYTHON:-}" ] || { rm -rf target/wheel; maturin build --out target/wheel; }
}

build_for_python() {
    export VIRTUAL_ENV=$PWD/.venv PATH=$PWD/.venv/bin:$PATH PLAIT_BINARY=$PWD/target/tested/plait
    start install_tools
    start build_command
    need install_tools build_command
    start build_module
    need build_module
    # Dozens of clusters that sync to one disk would stall each other.
    if [ "$(df --output=avail --block-size=1G /dev/shm | tail -1)" -ge "$(share 48 8)" ] &&
        ! findmnt --options +noexec /dev/shm >/dev/null; then
        memory=$(mktemp --directory /dev/shm/plait-XXXX)
        chmod 1777 "$memory"
    else
        echo "/dev/shm is too small or runs no programs, so all clusters are on disk."
    fi
}

python_linters() {
    give_way
    each 'ruff format --check' 'ruff check' mypy
}

# The runs of pytest that start from now on are one pool, which admits $1 tests, and more up to a load of $2%.
# See tests/pool.py.
new_pool() {
    PLAIT_TEST_POOL=$(mktemp --directory "$logs/pool-XXXX")
    export PLAIT_TEST_POOL PLAIT_TEST_BUSY=$2
    (cd "$PLAIT_TEST_POOL" && seq --format slot-%g "$1" | xargs touch)
}

# $1 workers run the tests with the marks $2.
run_pytest() {
    "$pytest" --numprocesses "$1" --maxschedchunk 1 --durations 10 -m "($2) $only" "${@:3}"
}

in_memory() {
    [ -z "$memory" ] || export TMPDIR=$memory
    "$@"
}

# These mostly wait.
light_cases() {
    in_memory run_pytest "$(share 40 4)" "not (heavy or timed or disk)" tests/test_faults.py
}

busy_tests() {
    in_memory run_pytest "$(share 16 2)" "(heavy or not case) and not (timed or disk)"
}

disk_tests() {
    run_pytest "$(share 6 1)" "disk and not timed"
}

timed_tests() {
    in_memory run_pytest "$(share 16 2)" timed
}

other_python() {
    local venv=target/other-python oldest
    "$OTHER_PYTHON" -m venv --clear $venv
    oldest=$(sed -n 's/.*"fsspec>=\([0-9.]*\)".*/\1/p' pyproject.toml)
    $venv/bin/pip install --quiet --disable-pip-version-check target/wheel/plait-*.whl "fsspec==$oldest" \
        --requirement <(grep -E '^(dask|pandas|pyarrow|pytest|zarr)' tests/requirements.txt)
    # Its few workers have hundreds of short tests, so they do not wait for turns with the long ones.
    new_pool "$(share 4 1)" 0
    pytest=$venv/bin/pytest in_memory run_pytest "$(share 4 1)" "not case" \
        tests/test_{fsspec,fsspec_{caches,errors,safety,transactions},processes,unsaved_files}.py \
        tests/test_python_{appends,files,leases,saving,saving_threads}.py
}

pool_of_tests() {
    new_pool "$(share 20 3)" 70
    start light_cases
    start busy_tests
    start disk_tests
    [ -z "${OTHER_PYTHON:-}" ] || start other_python
    finish light_cases busy_tests disk_tests other_python
}

# Tests that limit the time of a call run when the others have ended.
last_tests() {
    new_pool "$(share 6 1)" 35
    phase timed_tests
}

rm -rf "$logs"
mkdir -p "$logs"
touch "$logs/failed" "$logs/times"

case "${1:-all}" in
    all)
        build_for_python
        all_of_rust --test-threads "$(share 14 1)" &
        start python_linters
        pool_of_tests
        last_tests
        ;;
    quick)
        unset OTHER_PYTHON
        only="and not slow"
        build_for_python
        { phase build_rust_tests; phase rust_tests --profile quick --test-threads "$(share 16 1)"; } &
        pool_of_tests
        last_tests
        ;;
    rust) all_of_rust ;;
    python)
        [ $# -eq 1 ] || unset OTHER_PYTHON
        build_for_python
        start python_linters
        if [ $# -eq 1 ]; then
            pool_of_tests
            last_tests
        else
            pytest --numprocesses "$(share 8 2)" --dist worksteal "${@:2}" | tee "$logs/pytest.log" ||
                echo pytest >>"$logs/failed"
        fi
        ;;
    *) sed -n '2,7s/^# //p' "$0" >&2; exit 2 ;;
esac

report
