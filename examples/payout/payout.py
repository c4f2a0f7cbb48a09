"""Pays a list of payments from one wallet, each exactly once. See README.md."""

import argparse
import csv
import logging
import os
import sqlite3
import sys
from pathlib import Path

from eth_account import Account
from eth_account.signers.local import LocalAccount
from files import read_payments
from node import NoAnswer, Node
from payment import PayoutError, base_units, require
from reconcile import reconcile
from store import Store, Wallet
from worker import Worker


def arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--db", type=Path, default=Path("payout.db"))
    parser.add_argument("--url", default=os.environ.get("ETH_RPC_URL", "http://127.0.0.1:8545"))
    commands = parser.add_subparsers(dest="command", required=True)
    commands.add_parser("init", help="make the file, for the idle wallet of PRIVATE_KEY")
    commands.add_parser("add", help="add the payments of a CSV file").add_argument("csv", type=Path)
    work = commands.add_parser("work", help="pay until stopped; run as many as you like")
    work.add_argument("--timeout", type=float, default=2, help="seconds to wait for a node")
    commands.add_parser("list", help="print each payment's state as CSV")
    check = commands.add_parser("reconcile", help="compare with the chain and with statements")
    check.add_argument("statements", type=Path, nargs="*")
    check.add_argument("--received", default="0", help="coins paid to the wallet since `init`")
    return parser.parse_args()


def account() -> LocalAccount:
    try:
        signer: LocalAccount = Account.from_key(os.environ["PRIVATE_KEY"])
    except (KeyError, ValueError):
        raise PayoutError("set PRIVATE_KEY to the wallet's key, as 64 hex digits") from None
    return signer


def init(store: Store, node: Node, address: str) -> None:
    chain_id, generation, finalized, pending, balance = node.numbers(
        ("eth_chainId", []),
        ("kestrel_getGeneration", []),
        ("eth_getTransactionCount", [address, "finalized"]),
        ("eth_getTransactionCount", [address, "pending"]),
        ("eth_getBalance", [address, "finalized"]),
    )
    genesis = node.genesis()
    with store.transaction():
        if store.wallet():
            raise PayoutError("this file has a wallet already")
        if pending != finalized:
            raise PayoutError(f"{address} has transactions in flight: wait until they are final")
        store.set_wallet(Wallet(address, chain_id, generation, finalized, str(balance)), genesis)
        store.set_recovery(node.recovery)


def main(args: argparse.Namespace) -> None:
    require("--url", args.url, r"https?://\S+", "an http or https URL")
    if args.command != "init" and not args.db.exists():
        raise PayoutError(f"there is no {args.db}: run `init`")
    store = Store(args.db)
    fresh_node = Node(args.url, timeout_s=15, must_be_fresh=True)
    match args.command:
        case "init":
            init(store, fresh_node, account().address)
        case "add":
            payments = read_payments(args.csv, (payment.id for payment in store.payments()))
            print(f"added {store.add(payments)} new payments")
        case "work":
            Worker(store, Node(args.url, args.timeout), account()).run()
        case "list":
            header = ("id", "state", "reason", "hash", "ended_at")
            csv.writer(sys.stdout).writerows([header, *store.outcomes()])
        case "reconcile":
            received = base_units(args.received)
            if differences := reconcile(store, fresh_node, args.statements, received):
                raise PayoutError("\n".join(["the books differ:", *differences]))
            print("reconciled")


if __name__ == "__main__":
    logging.basicConfig(format="%(asctime)s %(message)s")
    try:
        main(arguments())
    except NoAnswer as error:
        sys.exit(f"error: cannot tell, so ask another node, or later: {error}")
    except (PayoutError, sqlite3.Error) as error:
        sys.exit(f"error: {error}")
    except KeyboardInterrupt:
        sys.exit(130)
