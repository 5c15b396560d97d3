# shellcheck shell=bash
# The pinned source archives, and their download. build.sh sources this file.

readonly POSTGRESQL_VERSION=17.12

# An archive is identified by its SHA-256 checksum. Its locations are tried in order.
declare -rA SOURCE_CHECKSUMS=(
    [postgresql]=9cf136a703d8ee2f83465c43be4e9e8e7930c82b0bfba13be7e2537be769ac55
)
declare -rA SOURCE_LOCATIONS=(
    [postgresql]="http://deb.debian.org/debian/pool/main/p/postgresql-17/postgresql-17_$POSTGRESQL_VERSION.orig.tar.bz2
        https://ftp.postgresql.org/pub/source/v$POSTGRESQL_VERSION/postgresql-$POSTGRESQL_VERSION.tar.bz2"
)

# Usage: has_checksum FILE SHA256
has_checksum() { [[ -f $1 && $(sha256sum <"$1") == "$2  -" ]]; }

# Usage: download_source NAME. Prints the path of the verified archive.
download_source() {
    local checksum=${SOURCE_CHECKSUMS[$1]} locations location archive partial_file
    read -r -d '' -a locations <<<"${SOURCE_LOCATIONS[$1]}" || true
    archive=${download_directory:?}/${locations[0]##*/}
    if ! has_checksum "$archive" "$checksum"; then
        mkdir -p "$download_directory"
        partial_file=$archive.$BASHPID.partial
        for location in "${locations[@]}"; do
            curl --fail --silent --show-error --location --retry 2 --output "$partial_file" "$location" || continue
            has_checksum "$partial_file" "$checksum" && mv "$partial_file" "$archive" && break
            echo "$location does not have the SHA-256 checksum $checksum" >&2
        done
        rm -f "$partial_file"
        has_checksum "$archive" "$checksum" || exit_with_error "cannot download $1 from ${locations[*]}." \
            "Save the archive with the SHA-256 checksum $checksum as $archive, and try again."
    fi
    echo "$archive"
}

# Usage: extract_source NAME DIRECTORY
extract_source() {
    local archive
    archive=$(download_source "$1")
    mkdir -p "$2"
    tar --extract --file "$archive" --directory "$2" --strip-components=1 --no-same-owner
}
