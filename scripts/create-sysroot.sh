#!/usr/bin/env bash
# Usage: scripts/create-sysroot.sh DIRECTORY
# Unpacks Debian's arm64 builds of the client library's dependencies, and of GoogleTest, into
# DIRECTORY, which must not exist. The machine's own packages stay unchanged.
set -euo pipefail

packages=(
  libabsl-dev libboost1.81-dev libcurl4-openssl-dev libfmt-dev libgnutls28-dev libprotobuf-dev
  libssl-dev nlohmann-json3-dev libgmock-dev librapidcheck-dev
  {libngtcp2-dev,libngtcp2-crypto-gnutls-dev}/bookworm-backports
)
mirror=http://deb.debian.org/debian

rm -rf "$1.partial"
mkdir -p "$1.partial"
# The variant `extract` runs no maintainer script.
mmdebstrap --variant=extract --mode=chrootless --architectures=arm64 --include="${packages[*]}" \
  bookworm "$1.partial" "deb $mirror bookworm main" "deb $mirror bookworm-backports main"
mv "$1.partial" "$1"
