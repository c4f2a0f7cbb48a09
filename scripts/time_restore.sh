#!/usr/bin/env bash
# Times a restore from a real S3 server that holds a long archive, and throttles meanwhile.
#
# Usage: scripts/time_restore.sh SEGMENTS ALLOCATIONS    # a year of the log is 560000 segments
#
# It times a release build, or the binary that KESTREL names.
set -euo pipefail
cd "$(dirname "$0")/.."
export KESTREL_SEGMENTS=${1:?give the number of segments}
export KESTREL_ALLOCATIONS=${2:?give the number of allocations}
export KESTREL_RESTORES=${KESTREL_RESTORES:-5}
[ -n "${KESTREL:-}" ] || cargo build --locked --release
export KESTREL_RELEASE=${KESTREL:-$PWD/target/release/kestrel}

# shellcheck source=../tests/s3/server.sh
source tests/s3/server.sh
need_s3_server
start_s3_server
throttled_port=$((first_port + 8))
python3 scripts/throttle_s3.py "$throttled_port" "${AWS_ENDPOINT_URL##*:}" 2>"$data/throttle.log" &
started+=("$!")
export KESTREL_ARCHIVE=s3://kestrel/long KESTREL_FILL_ENDPOINT=$AWS_ENDPOINT_URL
export AWS_ENDPOINT_URL=http://127.0.0.1:$throttled_port
export KESTREL_CALLS=$AWS_ENDPOINT_URL/calls

cargo test --locked --workspace --test cluster a_long_archive -- --nocapture
du -sh "$data"
