# shellcheck shell=bash
# What does not depend on the patches: libraries and tools from conda-forge, the unpatched reference server,
# PostGIS and pgvector. build.sh sources this file.

# An index on an ICU collation depends on the major version of ICU.
readonly CONDA_PACKAGES=(bison flex ccache pkg-config libclang shellcheck
    icu=78 openssl lz4-c zstd zlib readline libxml2-devel libxslt libuuid krb5 openldap
    geos=3.14 proj=9 libgdal-core=3 json-c protobuf-c)

install_packages() {
    local installer compiler
    installer=$(command -v micromamba || command -v mamba || command -v conda) ||
        exit_with_error "libraries and build tools come from conda-forge: put micromamba, mamba or conda on PATH"
    rm -rf "$packages"
    CONDA_PKGS_DIRS=$dependency_directory/package-cache "$installer" create --yes --prefix "$packages" \
        --override-channels --channel conda-forge "${CONDA_PACKAGES[@]}"
    rm -rf "$dependency_directory/package-cache"
    # PostGIS calls the compiler by this name, which protobuf-c's own installation creates too.
    ln --symbolic --force protoc-gen-c "$packages/bin/protoc-c"
    mkdir "$packages/compilers"
    for compiler in cc gcc; do
        if command -v "$compiler"; then
            ln --symbolic "$packages/bin/ccache" "$packages/compilers/$compiler"
        fi
    done
}

# Usage: use_packages PREFIX. Sets the environment for compiling what will run from PREFIX.
use_packages() {
    export PATH=$packages/compilers:$packages/bin:$PATH M4=$packages/bin/m4
    export CCACHE_DIR=${cache_directory:?}/ccache CCACHE_MAXSIZE=1G
    export PKG_CONFIG=$packages/bin/pkg-config.bin PKG_CONFIG_LIBDIR=$packages/lib/pkgconfig:$packages/share/pkgconfig
    # DT_RPATH, unlike DT_RUNPATH, also resolves the dependencies of the modules that the server loads.
    export CPPFLAGS=-I$packages/include LDFLAGS="-L$packages/lib -Wl,--disable-new-dtags" LD_RUN_PATH=$1/lib:$packages/lib
}

# Usage: install_server PREFIX [CONFIGURE_OPTION...]. Compiles the source tree in the working directory.
install_server() {
    local shared_results=$dependency_directory/config${2:-}.cache
    local new_results=$shared_results.$BASHPID
    use_packages "$1"
    [[ ! -f $shared_results ]] || cp "$shared_results" config.cache
    compile_server "$PWD/installed" --config-cache --disable-rpath "${@:2}"
    # Another build directory may be reading the file, so it is replaced by a rename.
    cp config.cache "$new_results"
    mv "$new_results" "$shared_results"
    rm -rf "$1"
    mv "installed$CONFIGURED_PREFIX" "$1"
}

build_reference() {
    local source=$dependency_directory/reference-source
    rm -rf "$source"
    extract_source postgresql "$source"
    cd "$source" || exit
    install_server "$dependency_directory/reference"
    rm -rf "$source"
}

# They are compiled against the reference server, so a changed patch never rebuilds them.
# Their source trees stay, for their regression tests.
build_extensions() {
    local name reference=$dependency_directory/reference
    use_packages "$reference"
    cd "$dependency_directory" || exit
    rm -rf postgis pgvector installed extensions
    for name in pgvector postgis; do
        extract_source "$name" "$name"
        (cd "$name" && "compile_$name" "$reference/bin/pg_config" "$dependency_directory/installed")
    done
    mv "installed$reference" extensions
    rm -rf installed
    cp --recursive --symbolic-link --force "$PWD"/extensions/* "$reference"
}

build_reference_and_extensions() {
    run_step "$dependency_directory" build_reference "" "Building the unpatched reference server"
    run_step "$dependency_directory" build_extensions "" "Building PostGIS and pgvector"
}

# The name depends on all inputs, so that checkouts with different inputs do not disturb each other.
dependency_directory=$cache_directory/$({
    echo "${CONDA_PACKAGES[@]}" "${SERVER_OPTIONS[@]}" "${SOURCE_CHECKSUMS[@]}"
    declare -f install_packages use_packages install_server build_{reference,extensions} compile_{server,postgis,pgvector}
} | sha256sum | cut -c1-12)
packages=$dependency_directory/packages

# Usage: create_test_environment NAME PACKAGE...
create_test_environment() {
    local installer directory=${cache_directory:?}/$1
    installer=$(command -v micromamba || command -v mamba || command -v conda)
    umask 022
    rm -rf "$directory"
    CONDA_PKGS_DIRS=$directory-packages "$installer" create --yes --prefix "$directory" \
        --override-channels --channel conda-forge "${@:2}"
    rm -rf "$directory-packages"
}

# Barman comes from PyPI, and what it needs from conda-forge, so that the servers' user can run it.
install_barman() {
    create_test_environment barman python=3.13 pip psycopg2 rsync
    "$cache_directory/barman/bin/pip" install barman==3.20.1
}

# The tests of backups start it as their S3 server.
install_seaweedfs() { create_test_environment seaweedfs seaweedfs=4.18; }

install_prometheus() { create_test_environment prometheus prometheus=2.34; }

# Installs the programs of other projects that only the tests need. It follows build_all.
add_test_programs() {
    local name
    for name in barman seaweedfs prometheus; do
        run_step "$cache_directory" "install_$name" "$(declare -f "install_$name")" "Installing $name"
        ln --symbolic --force "$cache_directory/$name" "${build_directory:?}"
    done
}

list_patroni_requirements() { grep -E '^(patroni|psycopg)\b' "${repository:?}/.ci/requirements.txt"; }

# Patroni gets its own Python, like Barman.
install_patroni() {
    create_test_environment patroni python=3.13 pip etcd=3.4
    "$cache_directory/patroni/bin/pip" install --requirement <(list_patroni_requirements)
}

# The scenarios of automatic failover need it. It follows build_all.
add_patroni() {
    run_step "$cache_directory" install_patroni "$(declare -f install_patroni && list_patroni_requirements)" \
        "Installing Patroni and etcd"
    ln --symbolic --force "$cache_directory/patroni" "${build_directory:?}"
}
