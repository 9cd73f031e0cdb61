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
    libsrtp2-dev libgtest-dev libgmock-dev librapidcheck-dev libgnutls28-dev librocksdb-dev
    libngtcp2-dev/bookworm-backports libngtcp2-crypto-gnutls-dev/bookworm-backports"
  [demo]="ffmpeg"
  [bench]="ethtool iperf3 iproute2"
  # The earlier releases, which the upgrade tests build, link libsrt.
  [test]="libsrt-gnutls-dev ffmpeg git openssl python3-pytest python3-pytest-xdist python3-selenium chromium
    curl e2fsprogs mount iproute2 nftables python3-aiortc python3-cryptography python3-jsonschema
    python3-jwt chromium-driver firefox-esr npm dpkg-dev file"
  [thread]="clang-19 libclang-rt-19-dev llvm-19"
  [fuzz]="clang-19 libclang-rt-19-dev ffmpeg"
  [soak]="ffmpeg openssl python3-aiortc"
  [aarch64]="g++-aarch64-linux-gnu mmdebstrap qemu-user"
  [package]="dpkg-dev file"
  [lint]="git clang-format-19 clang-tidy-22 shellcheck flake8 mypy npm python3-jwt"
)

# A package may provide another: NodeSource's nodejs provides npm, and conflicts with Debian's.
installed=$(dpkg-query -W -f '${db:Status-Status} ${Package} ${Provides} \n' | grep '^installed')
missing=()
for group in "$@"; do
  for package in ${groups[$group]}; do
    if [[ $package == */* ]]; then
      # Debian 12 itself has a version that is too old.
      [[ $(dpkg-query -W -f '${db:Status-Status} ${Version}' "${package%/*}" 2>&1) == installed*bpo* ]] ||
        missing+=("$package")
    elif [[ ${installed//,/ } != *" $package "* ]]; then
      missing+=("$package")
    fi
  done
done
((${#missing[@]} > 0)) || exit 0

as_root=()
((EUID == 0)) || as_root=(sudo)
apt=("${as_root[@]}" env DEBIAN_FRONTEND=noninteractive apt-get -q)
# apt takes a backport only if it is named, so this source changes no other package.
if [[ ${missing[*]} == */bookworm-backports* && $(apt-get indextargets --no-release-info) != *bookworm-backports* ]]; then
  echo "deb http://deb.debian.org/debian bookworm-backports main" |
    "${as_root[@]}" tee /etc/apt/sources.list.d/zephyr-backports.list
fi
"${apt[@]}" update
"${apt[@]}" install -y --no-install-recommends "${missing[@]}"
