"""Changes the price, every kind of key and the size of both groups, on a deployment under load.

After each change it resends an earlier payment. At the end it audits the chain, and then restores
the backups that it took between the changes, and audits those.
"""

import argparse
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import partial
from pathlib import Path

from deployment import Deployment, Shape
from devnet import wait_for
from house import PROGRAM, Wallet, audit

GWEI = 10**9
SHORT = Shape(block_ms=1000, proof_ms=500, provers=1, banks=8, wallets=200)
REFERENCE = Shape(block_ms=2000, proof_ms=15_000, provers=6, banks=40, wallets=400_000)


def payment(house: Deployment, wallet: Wallet, nonce: int, price: int) -> tuple[str, str]:
    terms = {"chainId": house.cluster["chainId"], "nonce": nonce, "gas": 21_000, "gasPrice": price}
    signed = wallet.account.sign_transaction(terms | {"to": wallet.address})
    return signed.hash.to_0x_hex(), signed.raw_transaction.to_0x_hex()


def ending(house: Deployment, hash_: str, raw: str) -> str:
    """Sends a transaction, and returns its final status or the error that turned it away."""
    try:
        house.rpc("eth_sendRawTransaction", raw)
    except RuntimeError as error:
        if "already known" not in str(error):
            return str(error)
    wait_for(hash_, lambda: house.rpc("eth_getTransactionReceipt", hash_))
    return str(house.rpc("kestrel_getTransactionStatus", hash_)["status"])


def once_reopened(pay: Callable[[], str]) -> str:
    """Repeats a send while the node has yet to hear that the review has ended."""
    answers: list[str] = []

    def is_heard() -> bool:
        answers.append(pay())
        return "closed for review" not in answers[-1]

    wait_for("the end of the review", is_heard)
    return answers[-1]


def require(words: str, answer: str) -> None:
    if words not in answer:
        raise AssertionError(f"expected {words}, and got {answer}")


def changes(house: Deployment, payer: Wallet) -> dict[str, Callable[[], object]]:
    """The load pays a little over the minimum price, and `payer` paid exactly that."""

    def raise_the_price() -> None:
        house.amend(f"amend --min-gas-price {GWEI + 1}")
        require("underpriced", ending(house, *payment(house, payer, 1, GWEI)))

    return {
        "a higher price": raise_the_price,
        "the ledger's key": partial(house.amend, "rotate-key ledger"),
        "five replicas": house.grow,
        "the prover's key": partial(house.amend, "rotate-key prover"),
        "the fees' key": partial(house.amend, "rotate-key fees"),
        "a participant's key": house.replace_participants_key,
        "an officer's token": house.replace_approvers_token,
        "the authority": house.replace_authority,
        "three replicas": house.shrink,
        "the old price": partial(house.amend, f"amend --min-gas-price {GWEI}"),
    }


@contextmanager
def beside(command: list[str]) -> Iterator[subprocess.Popen[bytes]]:
    """Runs a load, which must outlast the block and then pass its own checks."""
    with subprocess.Popen(command, stdin=subprocess.PIPE) as load:
        try:
            yield load
            if load.poll() is not None:
                raise AssertionError("the load ended before the drill did")
            load.communicate()
            if load.returncode:
                raise AssertionError("the load found a broken promise")
        finally:
            load.kill()


def load_command(house: Deployment, args: argparse.Namespace) -> list[str]:
    cluster = str(house.replace_banks_tokens())
    if args.workload:
        return [PROGRAM, "bench", str(args.workload), "--cluster", cluster]
    times = f"--interval {SHORT.block_ms} --proof {SHORT.proof_ms}ms --pace 0.2 --until-input-ends"
    record = str(house.folder / "record.jsonl")
    return ["tests/independent/run", "record", cluster, record, *times.split()]


def make_changes(house: Deployment, payer: Wallet, args: argparse.Namespace) -> list[str]:
    """Returns its backups. By default it takes only the first and the last."""
    earlier = payment(house, payer, 0, GWEI)
    backups: list[str] = []
    require("finalized", ending(house, *earlier))
    fees = partial(house.rpc, "eth_getBalance", house.cluster["operator"], "latest")
    unloaded = fees()
    with beside(load_command(house, args)):
        wait_for("the load", lambda: fees() != unloaded)
        began = time.monotonic()
        for name, change in changes(house, payer).items():
            if args.every_backup or not backups:
                backups.append(house.back_up(f"before {name}"))
            change()
            print(f"{time.monotonic() - began:4.0f} s  Changed: {name}", flush=True)
            require("finalized", ending(house, *earlier))
        backups.append(house.back_up("after the last change"))
    return backups


def main(home: Path, args: argparse.Namespace) -> None:
    payer, spare = Wallet(), Wallet()
    house = Deployment(home, REFERENCE if args.workload else SHORT, [payer, spare], args.base_port)
    try:
        house.start_all()
        # Clients must trust the next authority before any node uses it.
        house.certificates("add-authority")
        backups = make_changes(house, payer, args)
        audit(house)
        for backup in backups:
            house.restore(backup)
            pay = partial(ending, house, *payment(house, spare, 0, 2 * GWEI))
            require("finalized", once_reopened(pay))
            audit(house)
            print(f"Restored and audited the backup from {backup}.", flush=True)
    finally:
        house.kill_all()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "--workload",
        type=Path,
        help="play and time this on a chain of the reference size",
    )
    parser.add_argument("--every-backup", action="store_true", help="take one before each change")
    parser.add_argument("--base-port", type=int, default=7400)
    with tempfile.TemporaryDirectory() as folder:
        main(Path(folder), parser.parse_args())
