#!/bin/bash
# Writes a relocatable tarball that needs only glibc 2.36, and prints its path.
# Usage: package.sh KESTREL_BINARY OUTPUT_DIRECTORY
set -euo pipefail

binary=$1
output_directory=$2
repository=$(dirname "$0")/..
name=kestrel-$("$binary" --version)-linux-$(uname -m)
staging_directory=$(mktemp -d)
trap 'rm -rf "$staging_directory"' EXIT
root=$staging_directory/$name

mkdir -p "$root"/{bin,lib,licenses} "$output_directory"
strip --strip-debug -o "$root/bin/kestrel" "$binary"
mapfile -t libraries < <(ldd "$binary" |
  awk '$2 == "=>" && $1 !~ /^lib(c|m|dl|pthread|resolv|rt)\.so/ { print $3 }')
cp --dereference "${libraries[@]}" "$root/lib"
dpkg-query --search "${libraries[@]/#/*}" | cut --delimiter=: --fields=1 | sort --unique |
  xargs -I {} cp /usr/share/doc/{}/copyright "$root/licenses/{}"
cp -r "$repository"/{CHANGELOG.md,api,deploy,docs,pyproject.toml} "$root"
tar --create --exclude=__pycache__ --directory "$repository" clients | tar --extract --directory "$root"
cp "$repository/scripts/package-readme.md" "$root/README.md"
tar --create --gzip --owner=0 --group=0 --file "$output_directory/$name.tar.gz" \
  --directory "$staging_directory" "$name"
echo "$output_directory/$name.tar.gz"
