"""Records what clients see while nodes fail, and tests the record against each promise."""

import argparse
import asyncio
import gc
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import tempfile
from functools import partial
from pathlib import Path

from blackbox.checks import deadlines, doctor, verdict
from blackbox.faults import forging, scenarios
from blackbox.faults.deadlines import record as record_deadlines
from blackbox.faults.devnet import Devnet
from blackbox.faults.nemesis import Nemesis
from blackbox.faults.stage import Stage
from blackbox.load import history
from blackbox.load.business import Business
from blackbox.load.crowd import CROWD, FIRST
from blackbox.load.session import BANKS, Session
from blackbox.recorder import PATIENCE_S, Recorder, StallError, now

ROOT = Path(__file__).resolve().parents[3]
BINARY = Path(os.environ.get("KESTREL", ROOT / "target/debug/kestrel")).resolve()
# How far a group's time may be from this machine's: on a devnet of our own, and elsewhere.
OWN_SKEW_MS, OUTSIDE_SKEW_MS = 250, 5000
UNITS_MS = {"ms": 1, "s": 1000, "m": 60_000, "h": 3_600_000, "d": 86_400_000}


def devnet_flags(args: argparse.Namespace) -> list[str]:
    return (
        f"--ledgers {args.replicas} --logs {args.replicas} --builders 2 --rpcs 2"
        f" --provers {args.provers}{f' --fronts {args.fronts}' if args.fronts else ''}"
        f" --confirmers {args.confirmers} --verifiers 2"
        f" --banks {BANKS + 2} --wallets {FIRST + CROWD}"
        f" --faults --block-time {args.interval}ms"
        f" --proof-latency {args.proof} --hold-time {args.hold}s"
    ).split()


def milliseconds(duration: str) -> float:
    number = duration.rstrip("msdh")
    return float(number) * UNITS_MS[duration.removeprefix(number)]


def session_for(args: argparse.Namespace, recorder: Recorder) -> Session:
    times = {"holdMs": 1000 * args.hold, "intervalMs": args.interval, "skewMs": args.skew_ms}
    times["finalityMs"] = milliseconds(args.proof.split("..")[-1]) + args.interval
    times["retainMs"] = milliseconds(args.retain)
    session = Session(recorder, args.seed, times)
    if args.crowd:
        session.add_crowd(args.crowd)
    return session


async def appoint_approver(devnet: Devnet) -> str:
    """Returns its token. From now on the devnet needs both officers, as a deployment does."""
    folder, file = str(devnet.folder), devnet.folder / "approver.token"
    line = [str(devnet.binary), "operator", "--cluster", folder, "--command-id", "appointment"]
    line += ["appoint", "approver", "--secrets", folder, "--new-token-file", str(file)]
    deadline = now() + PATIENCE_S
    while (run := await asyncio.to_thread(subprocess.run, line, capture_output=True)).returncode:
        if now() > deadline:
            raise StallError(f"no approver was appointed: {run.stderr!r}")
        await asyncio.sleep(0.5)
    return file.read_text().strip()


async def play(args: argparse.Namespace, devnet: Devnet, recorder: Recorder) -> None:
    nemesis = Nemesis(devnet, args.seed, partial(recorder.write, "note"))
    rng = random.Random(args.seed)
    session = session_for(args, recorder)
    stage = Stage(devnet, nemesis, recorder, session, rng, args.seconds, args.hold)
    session.world.bulky_share = args.bulky
    session.rotate_tokens_of(recorder.cluster["banks"][BANKS]["name"])
    recorder.tokens["approver"] = await appoint_approver(devnet)
    session.more_clients += Business(session.world, session.banks).clients()
    session.more_clients += session.amendments.clients() + history.clients(session.world)

    async def faults() -> None:
        for name in args.scenarios:
            await scenarios.SCENARIOS[name](stage)
            await stage.status_says(0, "Running")
        await stage.audit()

    async with asyncio.TaskGroup() as group:
        supervisor = group.create_task(nemesis.supervise())
        await session.prepare()
        early_head, block_with_legs = await forging.save_ledgers(stage)
        await session.play(faults(), args.pace)
        starts = {node.entry["url"]: node.starts for node in devnet.nodes if node.entry.get("url")}
        fronts = [node.entry["url"] for node in devnet.of_role("front")]
        participants = recorder.cluster["confirmers"]
        recorder.write("devnet", participants=participants, starts=starts, fronts=fronts)
        await session.finish()
        await forging.forge_on_early_ledgers(stage, early_head, block_with_legs)
        supervisor.cancel()


async def record_devnet(args: argparse.Namespace, folder: Path) -> None:
    devnet = Devnet(BINARY, folder / "devnet", [*devnet_flags(args), f"--retain={args.retain}"])
    try:
        cluster = await devnet.cluster()
        cluster["rpc"] = [n["url"] for n in cluster["nodes"] if n["role"] in ("rpc", "front")]
        recorder = Recorder(cluster, folder / "record.jsonl", args.seed)
        try:
            await play(args, devnet, recorder)
        except* StallError as stalls:
            statuses = await asyncio.gather(*(node.status() for node in devnet.nodes))
            recorder.write("note", what="stall", why=repr(stalls)[:2000], statuses=statuses)
        finally:
            await recorder.close()
    finally:
        devnet.stop()


def wait_for_end_of_input() -> None:
    sys.stdin.read()


async def record_cluster(args: argparse.Namespace) -> None:
    recorder = Recorder(json.loads(args.cluster.read_text()), args.record, args.seed)
    session = session_for(args, recorder)
    try:
        await session.prepare()
        await session.wallets[0].finalize(session.first_withdrawals())
        print("The load has started.", flush=True)
        if args.until_input_ends:
            await session.play(asyncio.to_thread(wait_for_end_of_input), args.pace)
        else:
            await session.play(asyncio.sleep(args.seconds), args.pace)
        await session.finish()
    except* StallError as stalls:
        recorder.write("note", what="stall", why=repr(stalls)[:2000])
    finally:
        await recorder.close()


def arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="blackbox", description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    run = commands.add_parser("run", help="start a devnet, record it under faults, and check")
    run.add_argument("scenarios", nargs="+", choices=scenarios.SCENARIOS)
    run.add_argument("--replicas", type=int, default=3, help="of the ledger and of the log")
    run.add_argument("--fronts", type=int, default=0, help="clients use these and the rpc nodes")
    run.add_argument("--confirmers", type=int, default=2)
    run.add_argument("--provers", type=int, default=4)
    run.add_argument("--proof", default="300ms..1s", help="how long a proof takes")
    run.set_defaults(skew_ms=OWN_SKEW_MS)
    run.add_argument("--bulky", type=float, default=0, help="share of payments with 100 kB of data")
    run.add_argument("--dir", type=Path, help="a new folder to keep (default: kept on failure)")
    run.add_argument("--doctor", action="store_true", help="also show that each check can fail")
    record = commands.add_parser(
        "record", help="record a running cluster, with no faults, and check"
    )
    record.add_argument("--proof", default="5s..20s", help="how long its proofs take")
    record.set_defaults(skew_ms=OUTSIDE_SKEW_MS)
    record.add_argument("--until-input-ends", action="store_true", help="in place of --seconds")
    record.add_argument("cluster", type=Path, help="its cluster.json")
    record.add_argument("record", type=Path, help="the file to write")
    for command, hold_s, interval_ms in ((run, 8, 400), (record, 60, 2000)):
        command.add_argument("--seed", type=int, default=1)
        command.add_argument("--retain", default="1d", help="the window, before the archive")
        command.add_argument("--seconds", type=float, default=60)
        command.add_argument("--pace", type=float, default=1, help="1 is about 500 calls a second")
        command.add_argument("--crowd", type=int, default=0, help="add bursts of this many tx/s")
        command.add_argument("--hold", type=int, default=hold_s, help="the hold time, in seconds")
        command.add_argument("--interval", type=int, default=interval_ms, help="of blocks, in ms")
    timed = commands.add_parser("deadlines", help="the same on a chain with a time to settle")
    timed.add_argument("--seed", type=int, default=1)
    timed.add_argument("--seconds", type=float, default=0, help="of random faults, at the end")
    check = commands.add_parser("check", help="check a record")
    check.add_argument("record", type=Path)
    check.add_argument("--doctor", action="store_true", help="also show that each check can fail")
    return parser.parse_args()


def check_deadlines(args: argparse.Namespace) -> bool:
    path = Path(tempfile.mkdtemp(prefix="kestrel-independent-")) / "record.jsonl"
    print(f"Seed {args.seed}, in {path.parent}", flush=True)
    asyncio.run(record_deadlines(BINARY, path, args.seed, args.seconds))
    if passed := deadlines.report(path):
        shutil.rmtree(path.parent)
    return passed


def main() -> bool:
    signal.signal(signal.SIGTERM, lambda *_: signal.raise_signal(signal.SIGINT))
    # A crowd leaves millions of objects, and looking through them would hold up every client.
    gc.set_threshold(200_000, 50, 1000)
    args = arguments()
    if args.command == "deadlines":
        return check_deadlines(args)
    if args.command == "run":
        folder = args.dir or Path(tempfile.mkdtemp(prefix="kestrel-independent-"))
        folder.mkdir(parents=True, exist_ok=not args.dir)
        args.record = folder / "record.jsonl"
        print(f"Seed {args.seed}, in {folder}", flush=True)
        asyncio.run(record_devnet(args, folder))
    elif args.command == "record":
        asyncio.run(record_cluster(args))
    passed = verdict.report(args.record)
    if passed and getattr(args, "doctor", False):
        passed = doctor.report(args.record)
    if passed and args.command == "run" and not args.dir:
        shutil.rmtree(args.record.parent)
    return passed


if __name__ == "__main__":
    sys.exit(0 if main() else 1)
