#!/usr/bin/env bash
# Usage: scripts/lint.sh [PATH...]
# Checks the tracked files under each PATH (default: all). Needs a release build for clang-tidy.
set -euo pipefail
cd "$(dirname "$0")/.."

list_files() {
  git ls-files -z -- "${paths[@]}" | { grep -zE "$1" || true; }
}

paths=("${@:-.}")
list_files '\.(cpp|h)$' | xargs -0 -r clang-format-19 --dry-run --Werror
list_files '(\.sh|^\.ci/run|^packaging/debian/.*)$' | xargs -0 -r shellcheck
list_files '\.py$' | xargs -0 -r /usr/bin/python3 -m flake8 --max-line-length 100
list_files '\.py$' | { grep -zv '^tests/' || true; } | xargs -0 -r /usr/bin/python3 -m mypy --strict
if [[ -n $(git ls-files -- "${paths[@]}" | sed -n '\|^web/|p') ]]; then
  make --silent web/node_modules
  (cd web && npm run --silent lint)
fi
# Clang reports a deprecated call inside libstdc++ 12's stable_sort; g++ checks our own calls.
list_files '\.cpp$' | xargs -0 -r -n 1 -P "${JOBS:-$(nproc)}" clang-tidy-22 --quiet -p build/release \
  --extra-arg=-Wno-unknown-warning-option --extra-arg=-Wno-deprecated-declarations 2>&1 |
  { grep -v ' warnings\? generated\.$' || true; }
