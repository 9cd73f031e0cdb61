#!/usr/bin/env bash
# Usage: scripts/store-fuzz-corpus.sh NAME
# Replaces tests/fuzz/corpora/NAME.tar.xz with the smallest inputs of scripts/fuzz.sh that keep its
# edge coverage.
set -euo pipefail
cd "$(dirname "$0")/.."

name=$1
directory=build/fuzz/runs/$name
rm -rf "$directory/merged"
mkdir "$directory/merged"
"build/fuzz/bin/${name}_fuzzer" -merge=1 -use_counters=0 -max_len=65536 -close_fd_mask=3 \
  "$directory/merged" "$directory/corpus" 2>"$directory/merge.log"
tar --sort=name --mtime=@0 --owner=0 --group=0 -cJf "tests/fuzz/corpora/$name.tar.xz" \
  -C "$directory/merged" .
