#!/usr/bin/env bash
# Installs Gridcast from an archive or a git URL, and links PREFIX/bin/gridcast to it. Each
# installation gets its own directory, so an upgrade replaces no jar under a running host.
set -euo pipefail
umask 022

readonly USAGE="Usage: install.sh ARCHIVE|[--host] GIT_URL [PREFIX]
PREFIX defaults to /usr/local. With --host, it builds the archive without the benchmark and the simulator."
archive_prefix=gridcast
if [[ ${1:-} == --host ]]; then
  archive_prefix=gridcast-host
  shift
fi
if [[ ${1:-} == --help ]]; then
  echo "$USAGE"
  exit 0
elif (($# < 1 || $# > 2)); then
  echo "$USAGE" >&2
  exit 2
fi
archive=$1
prefix=$(realpath -m "${2:-/usr/local}")

scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT
if [[ $archive != *.tar.gz ]]; then
  git clone --quiet -- "$archive" "$scratch/source"
  (cd "$scratch/source" && mvn --batch-mode --quiet -Dquick -Dmaven.test.skip=true package \
    --projects cli --also-make) >&2
  archive=$(echo "$scratch/source/cli/target/$archive_prefix"-[0-9]*.tar.gz)
fi
mkdir "$scratch/unpacked"
tar --extract --gzip --no-same-owner --strip-components=1 --file "$archive" -C "$scratch/unpacked"

mkdir -p "$prefix/bin" "$prefix/lib/gridcast"
target=$(mktemp -d "$prefix/lib/gridcast/$(date -u +%Y%m%d).XXXX")
cp -R "$scratch/unpacked/." "$target"
chmod 755 "$target"
sync --file-system "$target" # After a power failure, the links must not lead to empty files.
ln -sfn "${target##*/}" "$prefix/lib/gridcast/current"
ln -sfn ../lib/gridcast/current/gridcast "$prefix/bin/gridcast"
sync "$prefix/lib/gridcast" "$prefix/bin"
echo "installed $prefix/bin/gridcast"
