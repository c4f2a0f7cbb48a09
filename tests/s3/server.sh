# shellcheck shell=bash
# A real S3 server, SeaweedFS, on loopback.

need_s3_server() {
  tools=$PWD/target/s3-tools
  PATH=$PATH:$tools/bin
  command -v weed >/dev/null || micromamba create --quiet --yes --prefix "$tools" --channel conda-forge seaweedfs
}

# Starts it with the bucket `kestrel`, and exports its address and keys. Every process in `started`
# ends with the script, and the folder `data` is removed.
start_s3_server() {
  export AWS_ACCESS_KEY_ID=kestrel-test AWS_SECRET_ACCESS_KEY=kestrel-test-secret
  data=$(mktemp -d)
  cat >"$data/s3.json" <<JSON
{ "identities": [{ "name": "test", "actions": ["Admin", "Read", "Write", "List"],
  "credentials": [{ "accessKey": "$AWS_ACCESS_KEY_ID", "secretKey": "$AWS_SECRET_ACCESS_KEY" }] }] }
JSON
  # These are below the ports that the kernel and the clusters take.
  first_port=${S3_FIRST_PORT:-10200}
  mapfile -t ports < <(seq "$first_port" $((first_port + 7)))

  (cd "$data" && exec weed server -dir=. -ip=127.0.0.1 -ip.bind=127.0.0.1 -master.telemetry=false \
    -master.volumeSizeLimitMB=64 -master.port="${ports[0]}" -master.port.grpc="${ports[1]}" \
    -volume.max="${S3_VOLUMES:-64}" -volume.port="${ports[2]}" -volume.port.grpc="${ports[3]}" \
    -filer.port="${ports[4]}" -filer.port.grpc="${ports[5]}" \
    -s3 -s3.config=s3.json -s3.port="${ports[6]}" -s3.port.grpc="${ports[7]}" -s3.port.iceberg=0 \
    >weed.log 2>&1) &
  export S3_SERVER_PID=$! AWS_ENDPOINT_URL=http://127.0.0.1:${ports[6]}
  started=("$S3_SERVER_PID")
  trap 'kill -KILL "${started[@]}"; rm -rf "$data"' EXIT

  curl --silent --fail --noproxy '*' --retry 60 --retry-delay 1 --retry-all-errors --output /dev/null \
    --aws-sigv4 aws:amz:us-east-1:s3 --user "$AWS_ACCESS_KEY_ID:$AWS_SECRET_ACCESS_KEY" \
    --header 'x-amz-content-sha256: UNSIGNED-PAYLOAD' --request PUT "$AWS_ENDPOINT_URL/kestrel" ||
    { tail "$data/weed.log"; exit 1; }
}
