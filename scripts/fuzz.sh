#!/usr/bin/env bash
# Usage: scripts/fuzz.sh NAME [SECONDS]
# Runs tests/fuzz/NAME_fuzzer.cpp of the fuzz preset for SECONDS (default 600). Its corpus, its log
# and any failing input are in build/fuzz/runs/NAME.
set -euo pipefail
cd "$(dirname "$0")/.."

name=$1
directory=build/fuzz/runs/$name
corpus=$directory/corpus
mkdir -p "$corpus"
tar -xf "tests/fuzz/corpora/$name.tar.xz" -C "$corpus"
[[ ! -d tests/fuzz/seeds/$name ]] || cp "tests/fuzz/seeds/$name"/* "$corpus"
case $name in
  scenario) cp scenarios/{small,long-haul,herd}.toml "$corpus" ;;
  transport_stream)
    for codecs in libx264,aac libx265,libopus; do
      ffmpeg -nostdin -y -f lavfi -i testsrc=size=64x64:rate=10 -f lavfi -i sine -t 0.3 \
        -c:v "${codecs%,*}" -c:a "${codecs#*,}" -b:a 16k "$corpus/$codecs.ts" 2>"$directory/log"
    done
    ;;
esac

if "build/fuzz/bin/${name}_fuzzer" "$corpus" -max_total_time="${2:-600}" -timeout=10 \
  -max_len=65536 -len_control=0 \
  -malloc_limit_mb=256 -rss_limit_mb=1200 -close_fd_mask=3 -artifact_prefix="$directory/" \
  2>"$directory/log"; then
  echo "$name: $(grep DONE "$directory/log")"
else
  tail -n 60 "$directory/log"
  exit 1
fi
