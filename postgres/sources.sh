# shellcheck shell=bash
# The pinned source archives, and their download. build.sh sources this file.

readonly POSTGRESQL_VERSION=17.12 POSTGIS_VERSION=3.6.4 PGVECTOR_VERSION=0.8.0

# An archive is identified by its SHA-256 checksum, wherever it comes from.
declare -rA SOURCE_CHECKSUMS=(
    [postgresql]=9cf136a703d8ee2f83465c43be4e9e8e7930c82b0bfba13be7e2537be769ac55
    [postgis]=fb68cdc54bae26fc0618a75d0f45f0cb05f7dddadf8ef7a15290b8066c9485a6
    [pgvector]=867a2c328d4928a5a9d6f052cd3bc78c7d60228a9b914ad32aa3db88e9de27b0
)
declare -rA SOURCE_FILE_NAMES=(
    [postgresql]=postgresql-17_$POSTGRESQL_VERSION.orig.tar.bz2
    [postgis]=postgis_$POSTGIS_VERSION+dfsg.orig.tar.xz
    [pgvector]=pgvector_$PGVECTOR_VERSION.orig.tar.gz
)
# The system's Debian mirror is tried first, but it has an archive only until the suite takes a newer one.
declare -rA SOURCE_DEBIAN_SUITES=([postgresql]=trixie [postgis]=forky [pgvector]=trixie)
declare -rA SOURCE_PERMANENT_URLS=(
    [postgresql]=https://ftp.postgresql.org/pub/source/v$POSTGRESQL_VERSION/postgresql-$POSTGRESQL_VERSION.tar.bz2
    [postgis]=https://snapshot.debian.org/file/0dd6bca8e47297036cafb8e30fb113b7dce3f254
    [pgvector]=https://github.com/pgvector/pgvector/archive/refs/tags/v$PGVECTOR_VERSION.tar.gz
)

# Usage: has_checksum FILE SHA256
has_checksum() { [[ -f $1 && $(sha256sum <"$1") == "$2  -" ]]; }

# Prints the configured APT repositories of this Debian release.
list_debian_mirrors() {
    local codename
    codename=$(sed -n 's/^VERSION_CODENAME=//p' /etc/os-release)
    # shellcheck disable=SC2016 # APT expands these fields.
    apt-get indextargets --no-release-info --format '$(RELEASE) $(REPO_URI)' 'Component: main' |
        sed -En "s/^($codename|oldstable|stable|testing|unstable|sid) //p" | sort -u
}

# Usage: download_debian_source PACKAGE SUITE. It writes to the working directory, and uses private
# package lists, so it needs no privileges and leaves the system's lists unchanged.
download_debian_source() {
    local mirror keyring=/usr/share/keyrings/debian-archive-keyring.gpg
    local options=(-o "Dir::Etc::SourceList=$PWD/sources.list" -o Dir::Etc::SourceParts=-
        -o "Dir::State::Lists=$PWD/lists" -o "Dir::Cache=$PWD/cache")
    [[ -f $keyring ]] || return 1
    mkdir -p lists/partial cache
    for mirror in $(list_debian_mirrors); do
        echo "deb-src [signed-by=$keyring] $mirror $2 main" >sources.list
        apt-get "${options[@]}" update && apt-get "${options[@]}" source --download-only "$1" && return
    done
    return 1
}

# Usage: download_source NAME. Leaves the verified archive in $download_directory.
download_source() (
    local checksum=${SOURCE_CHECKSUMS[$1]} file_name=${SOURCE_FILE_NAMES[$1]} url=${SOURCE_PERMANENT_URLS[$1]}
    local archive=${download_directory:?}/$file_name
    has_checksum "$archive" "$checksum" && return
    umask 022
    mkdir -p "$download_directory"
    cd "$(mktemp --directory --tmpdir="$download_directory")" || exit
    trap 'rm -rf "$PWD"' EXIT
    download_debian_source "${file_name%%_*}" "${SOURCE_DEBIAN_SUITES[$1]}" >apt.log 2>&1 || cat apt.log >&2
    has_checksum "$file_name" "$checksum" || curl --fail --silent --show-error --location --output "$file_name" "$url" || true
    has_checksum "$file_name" "$checksum" ||
        exit_with_error "neither Debian ${SOURCE_DEBIAN_SUITES[$1]} nor $url provided $file_name" \
            "with the SHA-256 checksum $checksum. Save that archive as $archive, and try again."
    mv "$file_name" "$archive"
)

# Usage: extract_source NAME DIRECTORY
extract_source() {
    download_source "$1"
    mkdir -p "$2"
    tar --extract --file "$download_directory/${SOURCE_FILE_NAMES[$1]}" --directory "$2" --strip-components=1 --no-same-owner
}
