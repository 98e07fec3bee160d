#!/bin/bash
# Extracts promtool from Debian's prometheus package, whose installation would also start a server.
# Usage: install-promtool.sh DIRECTORY
set -euo pipefail

[[ -x $1/promtool ]] && exit 0
target=$(realpath "$1")
directory=$(mktemp --directory)
trap 'rm -rf "$directory"' EXIT
cd "$directory"
apt=(apt-get --quiet)
((EUID == 0)) || apt=(sudo "${apt[@]}")
"${apt[@]}" update
apt-get --quiet download prometheus
dpkg-deb --fsys-tarfile prometheus_*.deb | tar --extract ./usr/bin/promtool
mv usr/bin/promtool "$target"
