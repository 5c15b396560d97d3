# shellcheck shell=bash
# Functions that fetch and build the patched server, PostGIS, pgvector and the extension.
# The run-* scripts source this file. A step is skipped when its inputs have not changed.

set -euo pipefail

repository=$(cd "$(dirname "${BASH_SOURCE[0]}")/.." && pwd)

# PostgreSQL refuses to run as root, and another user usually cannot read root's home directory.
if ((EUID == 0)); then
    default_cache=/var/cache
else
    default_cache=${XDG_CACHE_HOME:-$HOME/.cache}
fi
build_directory=$(realpath -m "${PAGESTAGE_POSTGRES_BUILD_DIR:-$default_cache/pagestage-postgres}")
source_directory=$build_directory/source
prefix=$build_directory/install
patch_directory=$repository/postgres/patches
# All build directories share what does not depend on the patches.
cache_directory=$(realpath -m "${PAGESTAGE_POSTGRES_CACHE_DIR:-$default_cache/pagestage-dependencies}")
download_directory=$cache_directory/download

# shellcheck source-path=SCRIPTDIR
source "$repository/postgres/sources.sh"
source "$repository/postgres/compile.sh"
source "$repository/postgres/dependencies.sh"

print_step() { echo "==> $*" >&2; }

exit_with_error() {
    echo "error: $*" >&2
    exit 1
}

check_tools() {
    local tool
    for tool in cargo cc c++ make patch perl tar bzip2 xz curl flock; do
        command -v "$tool" >/dev/null || exit_with_error "required program '$tool' is not on PATH"
    done
}

# Usage: run_step DIRECTORY FUNCTION INPUTS DESCRIPTION. Prints the function's output only if it fails.
# DIRECTORY receives the step's log, and the stamp that records its inputs.
run_step() (
    local stamp=$1/$2.stamp log=$1/$2.log
    mkdir -p "$1"
    exec {lock}>"$1/$2.lock"
    flock "$lock"
    [[ -f $stamp && $(<"$stamp") == "$3" ]] && return
    print_step "$4"
    rm -f "$stamp"
    # A background job keeps errexit in effect; the left side of || would not.
    "$2" >"$log" 2>&1 &
    wait $! || {
        tail -n 30 "$log" >&2
        exit_with_error "$2 failed; the full output is in $log"
    }
    echo "$3" >"$stamp"
)

build_server() {
    rm -rf "$source_directory"
    extract_source postgresql "$source_directory"
    cd "$source_directory"
    apply_patches
    install_server "$prefix" ${PAGESTAGE_POSTGRES_ASSERTIONS:+--enable-cassert --enable-debug}
}

link_extensions() {
    cp --recursive --symbolic-link --force "$dependency_directory"/extensions/* "$prefix"
    ln --symbolic --force "$dependency_directory"/{reference,postgis,pgvector} "$build_directory"
}

get_target_directory() {
    cargo metadata --format-version 1 --no-deps | sed 's/.*"target_directory":"\([^"]*\)".*/\1/'
}

# Usage: build_programs PREFIX [CARGO_OPTION...]
# One Cargo command builds all programs, so that they share their compiled dependencies.
build_programs() {
    local output_directory
    print_step "Building pagestage and the extension"
    cd "$repository"
    cargo build --quiet --release --workspace "${@:2}"
    output_directory=$(get_target_directory)/release
    # An unchanged file stays in place, because another test suite may be running it.
    install --compare "$output_directory"/pagestage{,-postgres-harness,-scenario-host} "$1/bin"
    install --compare "$output_directory/libpagestage_postgres.so" "$("$1/bin/pg_config" --pkglibdir)/pagestage.so"
    install --compare --mode=644 crates/pagestage-postgres/sql/* "$("$1/bin/pg_config" --sharedir)/extension"
}

build_dependencies() {
    local inputs reference_job
    run_step "$dependency_directory" install_packages "" "Installing libraries and build tools"
    build_reference_and_extensions &
    reference_job=$!
    inputs="$dependency_directory $(hash_patches "") $(declare -f build_server apply_patches | cksum)"
    run_step "$build_directory" build_server "$inputs${PAGESTAGE_POSTGRES_ASSERTIONS:-}" "Patching and building PostgreSQL"
    wait "$reference_job"
    run_step "$build_directory" link_extensions "$(stat --format=%y "$build_directory/build_server.stamp")" "Adding PostGIS and pgvector"
}

# Usage: run_with_build_lock FUNCTION [ARGUMENT...]
run_with_build_lock() (
    check_tools
    umask 022
    mkdir -p "$build_directory"
    exec {lock}>"$build_directory/$1.lock"
    flock "$lock"
    "$@"
)

build_postgres() { run_with_build_lock build_dependencies; }

# Installs the programs for tests, which have fault points.
build_all() {
    build_postgres
    run_with_build_lock build_programs "$prefix" --features fault-injection
}

# Installs the programs as they are shipped, in place of those for tests.
build_shipped_programs() {
    build_postgres
    run_with_build_lock build_programs "$prefix"
}

export PAGESTAGE_POSTGRES_BUILD_DIR=$build_directory
export PGRX_PG_CONFIG_PATH=$prefix/bin/pg_config
export LIBCLANG_PATH=$packages/lib
# The libclang package has no compiler headers (stddef.h), so bindgen uses those of cc.
BINDGEN_EXTRA_CLANG_ARGS="-idirafter $(cc -print-file-name=include)"
# pgrx does not watch the server's headers, but generates its bindings again if this variable changes.
BINDGEN_EXTRA_CLANG_ARGS+=" -DPATCHES_CHECKSUM=x$(hash_patches src/include/)"
export BINDGEN_EXTRA_CLANG_ARGS
