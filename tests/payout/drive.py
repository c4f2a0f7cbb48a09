"""Has the payout example pay through a balancer, under faults, and checks what was really paid."""

import argparse
import os
import random
import shutil
import signal
import sys
import tempfile
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from dataclasses import replace
from pathlib import Path

import devnet
from balancer import Balancer
from books import OWNER, RECIPIENT, Books
from devnet import Devnet, call, wait_for
from example import Example
from payment import Payment
from store import Store

WORKERS = 3


def allocate(net: Devnet, wallet: str, name: str, amount: int, accept: bool = True) -> str:
    terms = {"recipient": RECIPIENT, "amount": hex(amount), "drawer": wallet}
    made = net.bank(OWNER, "createAllocation", commandId=f"{wallet}-{name}", **terms)
    if accept:
        net.bank(RECIPIENT, "acceptAllocation", commandId=made["id"], id=made["id"])
    return str(made["id"])


def plan(net: Devnet, wallet: str, count: int, seed: int) -> tuple[list[Payment], dict[str, str]]:
    """Payments, and the reason for which each bad one must fail.

    A fifth are plain transfers, which no withdrawal ID protects from being paid twice.
    """
    rng = random.Random(seed)
    live, revoked = (allocate(net, wallet, name, 10**22) for name in ("live", "revoked"))
    net.bank(OWNER, "revokeAllocation", commandId="revoke", id=revoked)
    flaws = [
        ("allocation_revoked", revoked, RECIPIENT),
        ("allocation_missing", "0x" + "ee" * 32, RECIPIENT),
        ("allocation_not_accepted", allocate(net, wallet, "offered", 10**22, False), RECIPIENT),
        ("allocation_insufficient", allocate(net, wallet, "small", 1), RECIPIENT),
        ("wrong_recipient", live, "bank-03"),
    ]
    bad = set(rng.sample(range(count), count // 100))
    payments = []
    reasons: dict[str, str] = {}
    for n in range(count):
        amount = rng.randrange(2, 10**14)
        payment = Payment(f"pay-{n}", RECIPIENT, amount, live, f"invoice {n}", f'Payee "{n}", Ltd')
        if n in bad:
            reasons[payment.id], allocation, to = flaws[len(reasons) % len(flaws)]
            payment = replace(payment, allocation=allocation, to=to)
        elif rng.random() < 0.2:
            payment = Payment(payment.id, "0x" + rng.randbytes(20).hex(), amount)
        payments.append(payment)
    return payments, reasons


def offer(store: Store, payments: list[Payment], rate: int) -> dict[str, float]:
    """Adds payments on schedule, and returns when each was due."""
    start, added = time.time(), 0
    while added < len(payments):
        due = int((time.time() - start) * rate) + 1
        store.add(payments[added:due])
        added = due
        time.sleep(0.02)
    return {payment.id: start + n / rate for n, payment in enumerate(payments)}


def kill_workers(example: Example, done: threading.Event, seed: int) -> Counter[str]:
    rng, faults = random.Random(seed), Counter[str]()
    while not done.wait(rng.uniform(1, 5)):
        for _ in range(WORKERS if rng.random() < 0.15 else 1):
            example.kill_worker(0)
            example.start_worker()
            faults["workers killed"] += 1
    return faults


def disturb_nodes(net: Devnet, done: threading.Event, seed: int) -> Counter[str]:
    rng, faults = random.Random(seed), Counter[str]()
    while not done.wait(rng.uniform(2, 8)):
        index = rng.randrange(len(net.nodes))
        node = net.nodes[index]
        if faults.total() % 2:
            node.restart()
            call(net.urls[index], "eth_blockNumber")
            faults["nodes restarted"] += 1
        else:
            node.signal(signal.SIGSTOP)
            time.sleep(rng.uniform(0.5, 4))
            node.signal(signal.SIGCONT)
            faults["nodes paused"] += 1
    return faults


def wait_until_ended(store: Store) -> None:
    def left() -> int:
        query = "SELECT count(*) FROM payments WHERE ended_at IS NULL"
        return int(store.db.execute(query).fetchone()[0])

    while before := left():
        time.sleep(0.5)
        wait_for("any payment to end", lambda: left() < before)


def report(what: str, seconds: list[float]) -> None:
    seconds.sort()
    p50, p99 = seconds[len(seconds) // 2], seconds[len(seconds) * 99 // 100]
    print(f"{what}: p50 {p50:.2f} s, p99 {p99:.2f} s, most {seconds[-1]:.2f} s")


def drive(args: argparse.Namespace, folder: Path, stack: ExitStack) -> list[str]:
    timing = ["--block-time", f"{args.block_ms}ms", "--proof-latency", f"{args.proof_ms}ms"]
    net = stack.enter_context(devnet.start(folder / "devnet", ["--wallets", "1", *timing]))
    balancer = Balancer(net.urls, args.seed)
    example = Example(folder, balancer.url)
    stack.callback(example.stop)
    payments, reasons = plan(net, example.account.address, args.payments, args.seed)
    good = [payment for payment in payments if payment.id not in reasons]
    books = Books(net, example.account.address)
    example.output("init")
    for _ in range(WORKERS):
        example.start_worker()
    wait_for("the workers to start", lambda: balancer.connections > WORKERS)

    store, done = Store(example.db), threading.Event()
    with ThreadPoolExecutor() as pool:
        balancer.faulty = args.faults
        tasks = []
        if args.faults:
            tasks.append(pool.submit(kill_workers, example, done, args.seed))
            tasks.append(pool.submit(disturb_nodes, net, done, args.seed))
        try:
            due = offer(store, payments, args.rate)
            wait_until_ended(store)
        finally:
            done.set()
    balancer.faulty = False
    faults = sum((task.result() for task in tasks), +balancer.faults)
    retries = example.db.with_suffix(".log").read_text().count("will ask again")
    print(f"faults: {dict(faults)}; the workers got no answer {retries} times")

    # Any copy that is still on its way gets its chance to pay twice before the books are read.
    wait_for("late sends", lambda: not balancer.late)
    wallet = example.account.address
    count = "eth_getTransactionCount"
    wait_for(
        "finality", lambda: net.rpc(count, wallet, "latest") == net.rpc(count, wallet, "pending")
    )
    problems = books.differences(good)
    outcomes = example.outcomes()
    for payment in payments:
        row, reason = outcomes[payment.id], reasons.get(payment.id, "")
        if (row["state"], row["reason"]) != ("failed" if reason else "paid", reason):
            problems.append(f"the example reports {row}")
    (copies,) = store.db.execute("SELECT count(*) FROM copies").fetchone()
    print(f"{len(good)} good, {len(reasons)} bad, {books.fillers} fillers, {copies} signed")
    print(example.output("reconcile", net.statement(OWNER), net.statement(RECIPIENT)), end="")

    query = "SELECT id, sent_at, ended_at FROM payments JOIN copies USING (hash)"
    times = [(due[key], sent, ended) for key, sent, ended in store.db.execute(query)]
    report("due to recorded as paid", [ended - due for due, _, ended in times])
    report("due to last sent", [sent - due for due, sent, _ in times])
    report("last sent to recorded as paid", [ended - sent for _, sent, ended in times])
    floor = (args.block_ms + args.proof_ms) / 1000
    print(f"floor {floor:.2f} s; load average {os.getloadavg()[1]:.0f} on {os.cpu_count()} cores")
    return problems


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--payments", type=int, default=20_000)
    parser.add_argument("--rate", type=int, default=100)
    parser.add_argument("--block-ms", type=int, default=2_000)
    parser.add_argument("--proof-ms", type=int, default=15_000)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--faults", action=argparse.BooleanOptionalAction, default=True)
    args = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    folder = Path(tempfile.mkdtemp(prefix="kestrel-payout-"))
    print(f"logs are in {folder}, which is kept if the run fails", flush=True)
    with ExitStack() as stack:
        problems = drive(args, folder, stack)
    if problems:
        sys.exit("\n".join([f"{len(problems)} problems:", *problems[:50]]))
    shutil.rmtree(folder)
    print("every good payment was made exactly once, and no other")


if __name__ == "__main__":
    main()
