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
packages=$build_directory/packages
source_directory=$build_directory/source
prefix=$build_directory/install
download_directory=$build_directory/download
patch_directory=$repository/postgres/patches

# shellcheck source-path=SCRIPTDIR
source "$repository/postgres/sources.sh"

readonly CONDA_PACKAGES=(postgresql=17 postgis=3.6 pgvector=0.8 bison flex libclang shellcheck)

print_step() { echo "==> $*" >&2; }

exit_with_error() {
    echo "error: $*" >&2
    exit 1
}

check_tools() {
    local tool
    for tool in cargo cc make patch perl tar bzip2 curl flock; do
        command -v "$tool" >/dev/null || exit_with_error "required program '$tool' is not on PATH"
    done
}

# Usage: run_step FUNCTION INPUTS DESCRIPTION. Prints the function's output only if it fails.
run_step() {
    local stamp=$build_directory/$1.stamp log=$build_directory/$1.log
    [[ -f $stamp && $(<"$stamp") == "$2" ]] && return
    print_step "$3"
    rm -f "$stamp"
    # A background job keeps errexit in effect; the left side of || would not.
    "$1" >"$log" 2>&1 &
    wait $! || {
        tail -n 30 "$log" >&2
        exit_with_error "$1 failed; the full output is in $log"
    }
    echo "$2" >"$stamp"
}

install_packages() {
    local installer
    installer=$(command -v micromamba || command -v mamba || command -v conda) ||
        exit_with_error "PostGIS and pgvector come from conda-forge: put micromamba, mamba or conda on PATH"
    rm -rf "$packages"
    CONDA_PKGS_DIRS=$build_directory/package-cache "$installer" create --yes --prefix "$packages" \
        --override-channels --channel conda-forge "${CONDA_PACKAGES[@]}"
}

list_patches() { cat "$patch_directory/series"; }

print_patches() { list_patches | (cd "$patch_directory" && xargs cat); }

build_server() {
    local patch_file module
    rm -rf "$source_directory" "$prefix"
    extract_source postgresql "$source_directory"
    cd "$source_directory"
    for patch_file in $(list_patches); do
        patch --strip=1 --fuzz=0 --no-backup-if-mismatch --input="$patch_directory/$patch_file"
    done
    # DT_RPATH, unlike DT_RUNPATH, also resolves the dependencies of PostGIS's libraries.
    export M4=$packages/bin/m4
    ./configure --prefix="$prefix" --with-includes="$packages/include" --with-libraries="$packages/lib" \
        ${PAGESTAGE_POSTGRES_ASSERTIONS:+--enable-cassert --enable-debug} \
        BISON="$packages/bin/bison" FLEX="$packages/bin/flex" \
        ICU_CFLAGS=" " ICU_LIBS="-licui18n -licuuc -licudata" \
        LDFLAGS="-Wl,-rpath,$prefix/lib:$packages/lib,--disable-new-dtags" --disable-rpath
    make --silent -j"$(nproc)"
    for module in . contrib/{amcheck,bloom,pg_buffercache,pg_prewarm,pg_surgery,pg_visibility} src/test/regress; do
        make --silent -j"$(nproc)" -C "$module" install
    done
    ln -s "$packages"/lib/{postgis*,vector}.so "$("$prefix/bin/pg_config" --pkglibdir)"
    ln -s "$packages"/share/extension/{postgis,vector}* "$("$prefix/bin/pg_config" --sharedir)/extension"
}

get_target_directory() {
    cargo metadata --format-version 1 --no-deps | sed 's/.*"target_directory":"\([^"]*\)".*/\1/'
}

# One Cargo command builds all programs, so that they share their compiled dependencies.
build_programs() {
    local output_directory
    print_step "Building pagestage and the extension"
    cd "$repository"
    cargo build --quiet --release --workspace
    output_directory=$(get_target_directory)/release
    install "$output_directory"/pagestage{,-postgres-harness,-scenario-host} "$prefix/bin"
    install "$output_directory/libpagestage_postgres.so" "$("$prefix/bin/pg_config" --pkglibdir)/pagestage.so"
    install -m 644 crates/pagestage-postgres/sql/* "$("$prefix/bin/pg_config" --sharedir)/extension"
}

build_dependencies() {
    local inputs
    run_step install_packages "${CONDA_PACKAGES[*]}" "Installing PostGIS, pgvector and build tools"
    inputs=$({ declare -p CONDA_PACKAGES SOURCE_CHECKSUMS && print_patches && declare -f build_server; } | sha256sum)
    run_step build_server "$inputs${PAGESTAGE_POSTGRES_ASSERTIONS:-}" "Patching and building PostgreSQL"
}

# Usage: run_with_build_lock FUNCTION
run_with_build_lock() (
    check_tools
    umask 022
    mkdir -p "$build_directory"
    exec {lock}>"$build_directory/lock"
    flock "$lock"
    "$1"
)

build_postgres() { run_with_build_lock build_dependencies; }

build_all() {
    build_postgres
    run_with_build_lock build_programs
}

export PAGESTAGE_POSTGRES_BUILD_DIR=$build_directory
export PGRX_PG_CONFIG_PATH=$prefix/bin/pg_config
export LIBCLANG_PATH=$packages/lib
# The libclang package has no compiler headers (stddef.h), so bindgen uses those of cc.
BINDGEN_EXTRA_CLANG_ARGS="-idirafter $(cc -print-file-name=include)"
# pgrx does not watch the server's headers, but generates its bindings again if this variable changes.
BINDGEN_EXTRA_CLANG_ARGS+=" -DPATCHES_CHECKSUM=$(print_patches | cksum | cut -d' ' -f1)"
export BINDGEN_EXTRA_CLANG_ARGS
