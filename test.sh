#!/usr/bin/env bash
# Runs every check. It needs Rust and Python 3.11 or later, and installs cargo-nextest, and Python's tools into .venv.
#   ./test.sh                  everything
#   ./test.sh quick            the tests that take little time, side by side, and no linters
#   ./test.sh rust             rustfmt, clippy, the Rust tests and a few planted bugs
#   ./test.sh python [ARG...]  ruff, mypy and the end-to-end tests; the arguments go to pytest
# With OTHER_PYTHON, the path of another release's interpreter, the Python module is tested there too, with the oldest fsspec.
set -euo pipefail
cd "$(dirname "$0")"

step() {
    echo "== [$((SECONDS / 60)) min $((SECONDS % 60)) s] $*"
    "$@"
}

# A check that fails does not keep the later ones from running.
failed=()
check() {
    step "$@" || failed+=("$*")
}

report() {
    [ ${#failed[@]} -eq 0 ] || { printf 'FAILED: %s\n' "${failed[@]}" >&2; exit 1; }
}

# The first function gets the cores that the second leaves idle.
beside() {
    (failed=(); renice --priority 19 --pid $BASHPID >/dev/null; "$1"; report) &
    local first=$!
    "$2"
    wait $first || failed+=("$1")
}

lint_rust() {
    check cargo fmt --all --check
    check cargo clippy --workspace --all-targets --locked -- -D warnings
    check cargo fmt --manifest-path fuzz/Cargo.toml --check
    # The fuzzers have no lock file of their own: they take the workspace's versions.
    cp Cargo.lock fuzz/
    check cargo clippy --manifest-path fuzz/Cargo.toml --target-dir target --no-default-features -- -D warnings
}

install_nextest() {
    command -v cargo-nextest >/dev/null || step cargo install --locked cargo-nextest
}

test_rust() {
    install_nextest
    check cargo nextest run --workspace --locked
    check cargo test --workspace --locked --doc
}

planted_bugs() {
    check crates/sim/plant.py --sample "$@"
}

# These have no time limits, and take a quarter of the cores.
patient_checks() {
    local share
    share=$(workers 4 1 8)
    export CARGO_BUILD_JOBS=$share
    lint_rust
    planted_bugs --threads "$share"
}

install_python_tools() {
    [ -x .venv/bin/python ] || step python3 -m venv .venv
    step .venv/bin/pip install --quiet --disable-pip-version-check --requirement tests/requirements.txt
}

build() {
    export VIRTUAL_ENV="$PWD/.venv" PATH="$PWD/.venv/bin:$PATH"
    step cargo build --workspace --locked
    step maturin develop
}

lint_python() {
    check ruff format --check
    check ruff check
    check mypy
}

end_to_end() {
    # Each worker runs clusters of nine nodes.
    local workers
    workers=$(workers 4 2 8)
    if [ $# -gt 0 ]; then
        check pytest --numprocesses $workers --dist worksteal "$@"
        return
    fi
    check pytest --numprocesses $workers --dist worksteal --ignore tests/test_faults.py
    [ -z "${OTHER_PYTHON:-}" ] || other_python $workers
}

# One for every $1 cores, but from $2 to $3.
workers() {
    local count=$(($(nproc) / $1))
    echo $((count < $2 ? $2 : count > $3 ? $3 : count))
}

# These mostly wait, so more run at once.
light_cases() {
    check pytest --numprocesses "$(workers 1 4 24)" --maxschedchunk 1 -m "not heavy" tests/test_faults.py
}

heavy_cases() {
    check pytest --numprocesses "$(workers 4 1 8)" --dist worksteal -m heavy tests/test_faults.py
}

quick_rust() {
    check cargo nextest run --workspace --locked --profile quick
}

quick_python() {
    check pytest --numprocesses "$(workers 2 2 16)" --dist worksteal -m "not slow"
}

other_python() {
    local venv=target/other-python
    step "$OTHER_PYTHON" -m venv --clear $venv
    step maturin build --out $venv
    local oldest
    oldest=$(sed -n 's/.*"fsspec>=\([0-9.]*\)".*/\1/p' pyproject.toml)
    step $venv/bin/pip install --quiet --disable-pip-version-check $venv/plait-*.whl "fsspec==$oldest" \
        --requirement <(grep -E '^(dask|pandas|pyarrow|pytest|zarr)' tests/requirements.txt)
    check $venv/bin/pytest --numprocesses "$1" --dist worksteal \
        tests/test_{fsspec,fsspec_{caches,errors,safety,transactions},processes,unsaved_files}.py \
        tests/test_python_{appends,files,leases,saving,saving_threads}.py
}

case "${1:-all}" in
    all)
        beside install_python_tools test_rust
        build
        lint_python
        beside patient_checks end_to_end
        light_cases
        heavy_cases
        ;;
    quick)
        install_nextest
        install_python_tools
        step cargo test --workspace --locked --no-run
        build
        beside quick_rust quick_python
        ;;
    rust) lint_rust; test_rust; planted_bugs ;;
    python)
        install_python_tools
        build
        lint_python
        end_to_end "${@:2}"
        [ $# -gt 1 ] || { light_cases; heavy_cases; }
        ;;
    *) sed -n '2,7s/^# //p' "$0" >&2; exit 2 ;;
esac

report
echo "All checks passed."
