# shellcheck shell=bash
# Sourced by each suite. Moves to the repository's root, and gives it the tools that suites share.
cd "$(dirname "${BASH_SOURCE[0]}")/.." || exit
PATH=$PWD/.venv/bin:$PWD/.node22/bin:$PWD/node_modules/.bin:$PATH

# Hardhat needs Node.js 22, which conda-forge has if this machine's is older.
need_node() {
  if [ "$(node --print 'parseInt(process.versions.node)')" -lt 22 ]; then
    command -v micromamba >/dev/null || { echo "install Node.js 22, or micromamba"; exit 1; }
    micromamba create --quiet --yes --prefix "$PWD/.node22" --channel conda-forge nodejs=22
    hash -r
  fi
  [ node_modules/.package-lock.json -nt package-lock.json ] || npm ci --no-audit --no-fund
  # The examples and the guides import the client package as it is built.
  local client=clients/typescript
  [[ -e $client/dist/index.js && -z $(find $client/src -newer $client/dist/index.js) ]] ||
    npm run --silent --workspace $client prepare
}

need_python() {
  [ .venv/installed -nt requirements.txt ] && return
  python3 -m venv .venv
  .venv/bin/pip install --quiet --disable-pip-version-check --requirement requirements.txt
  touch .venv/installed
}

# Builds the binary, unless KESTREL names one.
need_kestrel() {
  [[ -n ${KESTREL:-} || ${KESTREL_PART:-} = list ]] && return
  # A plain build would select other features than the tests do, and so compile everything again.
  cargo test --quiet --locked --workspace --test suites --no-run
  export KESTREL=${CARGO_TARGET_DIR:-$PWD/target}/debug/kestrel
}

# `part NAME COMMAND...` runs one part of a suite. CI runs the parts side by side, so each must stand
# alone. KESTREL_PART picks one by its name, and KESTREL_PART=list prints the names and runs none.
part() {
  local name=$1
  shift
  case ${KESTREL_PART:-$name} in
  list) echo "part $name" ;;
  "$name") "$@" ;;
  esac
}

# Makes a part of each file of TypeScript tests.
parts_in_typescript() {
  for file in "$@"; do
    part "$(basename "$file" .test.ts)" tsx --test --test-reporter spec "$file"
  done
}
