"""Measures what a stock payment costs on a public chain and on a private one, for docs/private.md.

    python3 scripts/measure_privacy.py public private flooded

Each plays workloads/private.toml with a new seed, the last beside a flood of fresh tokens.
"""

import argparse
import json
import random
import subprocess
import tempfile
from pathlib import Path

SHAPE = "--rpcs 2 --verifiers 1 --ledgers 3 --logs 3 --past-state false --wallet-index false"


def play(kestrel: Path, kind: str) -> str:
    text = Path(__file__).parents[1].joinpath("workloads/private.toml").read_text()
    if kind == "public":
        text = text.replace("private = true", "private = false")
    with tempfile.TemporaryDirectory() as folder:
        workload, file = Path(folder, "workload.toml"), Path(folder, "report.json")
        workload.write_text(f"seed = {random.randrange(1 << 31)}\n{text}")
        line: list[str | Path] = [kestrel, "bench", workload, "--json", file, *SHAPE.split()]
        line += ["--dir", Path(folder, "chain")]
        line += ["--flood=fresh-tokens"] if kind == "flooded" else []
        ended = subprocess.run(line, capture_output=True, text=True, check=False)
        if not file.exists():
            return f"{kind} gave no report: {ended.stderr[-500:]}"
        report = json.loads(file.read_text())
    cpu = {role: 1e6 * s / report["finalized"] for role, s in report["cpuSecondsByRole"].items()}
    nodes = sum(cpu.values()) - cpu["generator"]
    return (
        f"{kind}: exit {ended.returncode}; µs a payment: rpc {cpu['rpc']:.0f}, ledger "
        f"{cpu['ledger']:.0f}, all nodes {nodes:.0f}; {report['notAccepted']} of "
        f"{report['offered']} not accepted, {report['wallets']['failedCalls']} calls failed; "
        f"until accepted {report['wallets']['prepareAndSend']}, until final p99 "
        f"{report['p99S']:.3f} s; {str(report['notes'])[:400]}"
    )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("kinds", nargs="+", choices=["public", "private", "flooded"])
    parser.add_argument("--kestrel", type=Path, default=Path("target/release/kestrel"))
    arguments = parser.parse_args()
    for name in arguments.kinds:
        print(play(arguments.kestrel, name), flush=True)
