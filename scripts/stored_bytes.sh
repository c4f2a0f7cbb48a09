#!/usr/bin/env bash
# Plays five bursts of dependent bad legs, one of each kind, on a fresh cluster for each size, and
# prints the KiB that the log and the ledger then have on disk. The cluster has one node of each
# role, so that no resend or rival's call is stored too.
# Usage: scripts/stored_bytes.sh path/to/kestrel SIZE...
set -euo pipefail

kestrel=$(realpath "$1")
shift
home=$(mktemp -d)
trap 'rm -rf "$home"' EXIT
cd "$home"

workload() {
  cat <<END
system = { block_interval_s = 0.5, proof_s = [1, 1], confirmers = 1 }
population = { wallets = 1000, allocations = 1000 }
load = { tx_per_s = 200, leg_share = 0.5, contract_leg_share = 0.5, edits_per_s = 0 }
[[phase]]
duration_s = 10
END
  for kind in counter varying_allocation varying_amount false_claim repeated_id; do
    printf '[[phase]]\nduration_s = 5\n'
    if (($1 > 0)); then printf 'bad_burst = "%s"\nbad_burst_tx = %d\n' "$kind" "$1"; fi
  done
}

# The KiB of a replica's Raft log, of its tables' journal, and of the tables' own files.
parts() {
  local data=chain/nodes/$1/data/raft
  printf ' %8d' "$(du -sk "$data/wal" | cut -f1)" \
    "$(du -ck "$data"/tables-*/*.jnl | tail -1 | cut -f1)" \
    "$(du -sk "$data"/tables-*/keyspaces | cut -f1)"
}

printf '%8s %26s %26s\n' burst 'log: Raft journal tables' 'ledger: the same'
for size in "$@"; do
  workload "$size" >workload.toml
  "$kestrel" bench workload.toml --dir chain --base-port 0 \
    --ledgers 1 --logs 1 --builders 1 --rpcs 1 --verifiers 1 \
    >report.txt 2>&1 || { cat report.txt; exit 1; }
  printf '%8d%s%s\n' "$size" "$(parts log-1)" "$(parts ledger-1)"
  rm -rf chain
done
