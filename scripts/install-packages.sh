#!/usr/bin/env bash
# Usage: scripts/install-packages.sh GROUP...
# Installs the missing Debian 12 packages of each GROUP:
# build, demo, test, bench, thread, fuzz, soak, aarch64, package or lint.
set -euo pipefail

declare -A groups=(
  [build]="g++ esbuild cmake ninja-build ccache mold pkg-config libboost1.81-dev libssl-dev
    libipsec-mb-dev libisal-dev libmimalloc-dev libprotobuf-dev protobuf-compiler liblmdb-dev
    libabsl-dev libtomlplusplus-dev libcli11-dev libspdlog-dev libfmt-dev prometheus-cpp-dev
    zlib1g-dev libcurl4-openssl-dev libcpp-jwt-dev nlohmann-json3-dev libavformat-dev
    libsrt-gnutls-dev libsrtp2-dev libgtest-dev libgmock-dev librapidcheck-dev"
  [demo]="ffmpeg"
  [bench]="ethtool iproute2"
  [test]="ffmpeg git openssl python3-pytest python3-pytest-xdist python3-selenium chromium
    curl iproute2 nftables python3-aiortc
    chromium-driver npm"
  [thread]="clang-19 libclang-rt-19-dev llvm-19"
  [fuzz]="clang-19 libclang-rt-19-dev ffmpeg"
  [soak]="ffmpeg openssl python3-aiortc"
  [aarch64]="g++-aarch64-linux-gnu mmdebstrap qemu-user"
  [package]="dpkg-dev file"
  [lint]="git clang-format-19 clang-tidy-19 shellcheck flake8 mypy npm"
)

# A package may provide another: NodeSource's nodejs provides npm, and conflicts with Debian's.
installed=$(dpkg-query -W -f '${db:Status-Status} ${Package} ${Provides} \n' | grep '^installed')
missing=()
for group in "$@"; do
  for package in ${groups[$group]}; do
    if [[ ${installed//,/ } != *" $package "* ]]; then
      missing+=("$package")
    fi
  done
done
((${#missing[@]} > 0)) || exit 0

apt=(env DEBIAN_FRONTEND=noninteractive apt-get -q)
((EUID == 0)) || apt=(sudo "${apt[@]}")
"${apt[@]}" update
"${apt[@]}" install -y --no-install-recommends "${missing[@]}"
