#!/bin/bash
# Installs MinIO, which Debian does not package, for the S3 tests. Usage: install-minio.sh PREFIX
set -euo pipefail

command -v minio >/dev/null && exit 0
if command -v micromamba >/dev/null; then
  micromamba create --yes --quiet --prefix "$1" --channel conda-forge minio-server
else
  echo "Neither minio nor micromamba is on PATH, so the S3 tests will be skipped." >&2
fi
