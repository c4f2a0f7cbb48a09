# shellcheck shell=bash
# Sourced by each suite. Moves to the repository's root, and gives it the tools that suites share.
cd "$(dirname "${BASH_SOURCE[0]}")/.." || exit
PATH=$PWD/.venv/bin:$PWD/node_modules/.bin:$PATH

need_node() {
  [ node_modules/.package-lock.json -nt package-lock.json ] || npm ci --no-audit --no-fund
}

need_python() {
  [ .venv/installed -nt requirements.txt ] && return
  python3 -m venv .venv
  .venv/bin/pip install --quiet --disable-pip-version-check --requirement requirements.txt
  touch .venv/installed
}

# Builds the binary, unless KESTREL names one.
need_kestrel() {
  [ -n "${KESTREL:-}" ] && return
  cargo build --quiet --locked --package kestrel
  export KESTREL=${CARGO_TARGET_DIR:-$PWD/target}/debug/kestrel
}
