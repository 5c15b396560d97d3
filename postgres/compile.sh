# shellcheck shell=bash
# How the server, PostGIS and pgvector are configured and compiled, for the tests and for the packages alike.
# build.sh sources this file. Each function runs in the root of a source tree.

# The server finds its files relative to its executable, so an installation also runs from any other directory.
# With one configured prefix, all build directories share the compiler's cache.
readonly CONFIGURED_PREFIX=/usr/lib/pagestage/postgresql-17
readonly SERVER_OPTIONS=(--prefix="$CONFIGURED_PREFIX" --with-ssl=openssl --with-icu --with-lz4 --with-zstd
    --with-libxml --with-libxslt --with-uuid=e2fs --with-gssapi --with-ldap)

list_patches() { cat "${patch_directory:?}/series"; }

# Usage: hash_patches PATH_PREFIX. Prints a checksum of the changes to the files whose paths begin with PATH_PREFIX.
hash_patches() (
    cd "$patch_directory" || exit
    # shellcheck disable=SC2016 # awk expands the field.
    list_patches | xargs awk -v path="a/$1" \
        'FNR == 1 { selected = 0 } /^diff --git / { selected = index($3, path) == 1 } selected' | sha256sum | cut -c1-16
)

apply_patches() {
    local name
    for name in $(list_patches); do
        patch --strip=1 --fuzz=0 --forward --no-backup-if-mismatch --input="$patch_directory/$name" ||
            exit_with_error "$name does not apply to PostgreSQL $POSTGRESQL_VERSION"
    done
}

run_make() { make --silent --jobs="$(nproc)" "$@"; }

# Usage: compile_server DESTDIR [CONFIGURE_OPTION...]. Installs the server, all of contrib and the test drivers.
compile_server() {
    ./configure "${SERVER_OPTIONS[@]}" "${@:2}"
    run_make world-bin
    run_make install-world-bin DESTDIR="$1"
}

# Usage: compile_postgis PG_CONFIG DESTDIR [CONFIGURE_OPTION...]
compile_postgis() {
    ./configure --with-pgconfig="$1" --with-protobuf --with-raster --without-sfcgal --without-address-standardizer \
        --prefix="$(dirname "$("$1" --bindir)")" "${@:3}"
    run_make
    # Its installation is not safe with parallel jobs.
    make --silent install DESTDIR="$2"
}

# Usage: compile_pgvector PG_CONFIG DESTDIR
compile_pgvector() {
    # The default, -march=native, would tie the module to this machine's processor.
    run_make PG_CONFIG="$1" OPTFLAGS=
    run_make PG_CONFIG="$1" install DESTDIR="$2"
}
