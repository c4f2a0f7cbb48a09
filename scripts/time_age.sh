#!/usr/bin/env bash
# Ages a chain on a real S3 server, and times a leg, a wiped replica and a restore.
#
# Usage: scripts/time_age.sh IDS...    # each million takes about 130 MB of disk
#
# It times a release build, or the binary that KESTREL names. Set KESTREL_HOT=1 for one with no runs.
set -euo pipefail
cd "$(dirname "$0")/.."
[ $# -gt 0 ] || { echo "give the number of IDs" >&2; exit 2; }
[ -n "${KESTREL:-}" ] || cargo build --locked --release
export KESTREL_RELEASE=${KESTREL:-$PWD/target/release/kestrel} KESTREL_RESTORES=1

# shellcheck source=../tests/s3/server.sh
source tests/s3/server.sh
need_s3_server
S3_VOLUMES=1000 start_s3_server
for ids in "$@"; do
  KESTREL_IDS=$ids KESTREL_ARCHIVE=s3://kestrel/$ids KESTREL_FILL_ENDPOINT=$AWS_ENDPOINT_URL \
    cargo test --quiet --locked --workspace --test cluster times_at_an_age -- --ignored --nocapture
done
