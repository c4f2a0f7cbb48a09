"""A clearing house's business on the example deployment, under load, and its books afterwards."""

import datetime
import json
import secrets
import shlex
import tempfile
import threading
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal
from itertools import pairwise
from pathlib import Path
from typing import Any

from devnet import wait_for
from documents import Statement, expect, read_all
from eth_abi.abi import decode
from house import GATEWAY, House, Wallet, audit, deploy, wei
from web3 import Web3

# Its name is too long for an account's ID in camt, and none of it may be taken for markup.
ELM = '=Elm & "Sons" <Savings>, a mutual society'
AS_ELM = "bank --token-file elm.token"
TEXTS = ['=HYPERLINK("x"), <b>&amp;]]>', "Jürgen Müller", "'t Hooft; 山田 太郎", "-17", " @a", ""]
SUPPLY = 2**126
FIRST_DAY = datetime.date(2024, 2, 28)
WITHDRAWAL, DETAILS, DEPOSIT = (
    Web3.keccak(text=event).to_0x_hex()
    for event in (
        "Withdrawal(bytes32,address,bytes32,string,uint256)",
        "WithdrawalDetails(bytes32,string,string)",
        "Deposit(bytes32,address,uint256)",
    )
)


def allocation(house: House, owner: str, terms: str) -> str:
    id_: str = house.json(f"{owner} allocate {terms} --to bank-02")["id"]
    house.run(f"bank --as bank-02 accept {id_}")
    return id_


def withdrawal(source: str) -> list[Any]:
    texts = [secrets.choice(TEXTS) for _ in range(2)]
    return ["withdrawFor", secrets.token_bytes(32), source, "bank-02", *texts]


def keep_paying(house: House, wallet: Wallet, source: str, stop: threading.Event) -> None:
    while not stop.wait(0.1):
        wallet.send(house, f"0.{secrets.randbelow(99) + 1:02}", *withdrawal(source))


def keep_transferring(house: House, stop: threading.Event) -> None:
    while not stop.wait(0.2):
        reference = shlex.quote(secrets.choice(TEXTS[:-1]))
        house.run(f"bank --as bank-03 transfer 1.25 --to bank-01 --reference={reference}")


def with_two_officers(house: House, order: str, flags: str = "--reference 'RTGS 20417'") -> None:
    request = house.json(f"operator {order} {flags}")
    expect(request["state"], "pending", order)
    house.run(f"operator approve {request['id']} --token-file approver.token")


def updates(house: House, bank: str, kind: str) -> list[Any]:
    lines = house.run(f"{bank} updates --json").splitlines()
    return [update for update in map(json.loads, lines) if update["kind"] == kind]


def serve_a_customer(house: House, sponsor: Wallet) -> None:
    """A new bank funds a new wallet, which pays, is refused, is paid back and is blocked."""
    with_two_officers(house, f"add-bank {shlex.quote(ELM)}", "--new-token-file elm.token")
    with_two_officers(house, f"pay-in {shlex.quote(ELM)} 1000")
    customer = Wallet()
    deposit = house.json(f"{AS_ELM} deposit 100 --wallet {customer.address} --reference Gehalt")
    claim: list[Any] = ["claimFor", deposit["id"], wei("100"), customer.address]
    expect(sponsor.outcome(house, "0", *claim)[1], "finalized", "the claim")

    source = allocation(house, AS_ELM, f"20 --drawer {customer.address}")
    endings = {"12.5": "finalized", "8": "allocation_insufficient", "0.001": "amount_too_precise"}
    for coins, ending in endings.items():
        expect(customer.outcome(house, coins, *withdrawal(source))[1], ending, f"paying {coins}")
    for bank in (AS_ELM, "bank --as bank-02"):
        heard = [u["reason"] for u in updates(house, bank, "denied") if u.get("id") == source]
        expect(heard, list(endings.values())[1:], "the refusals that a bank heard of")

    [paid] = updates(house, AS_ELM, "settled")
    back = house.json(f"bank --as bank-02 return {paid['leg']} --reason AC04")
    house.refuses(f"bank --as bank-02 return {paid['leg']} --reason AC04", "already_returned")
    expect(customer.outcome(house, "0", "claim", back["id"], wei("12.5"))[1], "finalized", "back")
    [told] = updates(house, AS_ELM, "return_claimed")
    expect((told["id"], told["returnOf"]), (back["id"], paid["leg"]), "the link")
    block(house, sponsor, customer, source)
    house.run(f"{AS_ELM} revoke {source} --wait")


def block(house: House, sponsor: Wallet, customer: Wallet, source: str) -> None:
    """Once it is blocked, the wallet cannot pay, and no relayer can claim a deposit for it."""
    first = house.json(f"operator block-wallet {customer.address}")["blockNumber"]
    wait_for("the block", lambda: house.rpc("eth_getBlockByNumber", first, False))
    balance = house.rpc("eth_getBalance", customer.address, "latest")
    deposit = house.json(f"{AS_ELM} deposit 5 --wallet {customer.address}")
    claim: list[Any] = ["claimFor", deposit["id"], wei("5"), customer.address]
    expect(sponsor.outcome(house, "0", *claim)[1], "wallet_blocked", "a claim for it")
    expect(customer.rejection(house, "1", *withdrawal(source)), "wallet_blocked", "its payment")
    expect(house.rpc("eth_getBalance", customer.address, "latest"), balance, "its balance")
    house.run(f"{AS_ELM} cancel-deposit {deposit['id']}")


def close(house: House, days: list[Any], with_failover: bool) -> None:
    """The leader dies as the command starts, so the close may or may not have reached it."""
    day = FIRST_DAY + datetime.timedelta(days=len(days))
    line = f"operator close-day {day} --command-id {day}"
    if with_failover:
        leader, first_try = house.ledger_leader(), house.start(line)
        house.kill(leader["name"])
        first_try.communicate()
    closed = house.json(line)
    wait_for("the block", lambda: house.rpc("eth_getBlockByNumber", closed["blockNumber"], False))
    reserve = house.rpc("eth_getBalance", GATEWAY, closed["blockNumber"])
    days.append(closed | {"circulating": SUPPLY - int(reserve, 16)})
    house.refuses(f"operator close-day {day}", "day_closed")
    if with_failover:
        house.start_node(leader)


def legs_on_chain(house: House, first: int, last: int) -> dict[str, dict[str, Any]]:
    """What the gateway's events say, under the names of a statement's columns."""
    legs: dict[str, dict[str, Any]] = {}
    search = {"address": GATEWAY, "fromBlock": hex(first), "toBlock": hex(last)}
    for log in house.rpc("eth_getLogs", search) if first <= last else []:
        (event, id_, *topics), data = log["topics"], bytes.fromhex(log["data"][2:])
        if event == DETAILS:
            texts = decode(["string", "string"], data)
            legs[id_] |= dict(zip(("reference", "beneficiary"), texts, strict=True))
        elif event in (WITHDRAWAL, DEPOSIT):
            types = ["string", "uint256"] if event == WITHDRAWAL else ["uint256"]
            legs[id_] = {
                "wallet": "0x" + topics[0][-40:],
                "transaction": log["transactionHash"],
                "blockNumber": str(int(log["blockNumber"], 16)),
                "amount": decode(types, data)[-1] * (1 if event == WITHDRAWAL else -1),
            }
    return legs


def reconcile(house: House, closed: Any, books: dict[str, Statement]) -> int:
    """Holds one day's statements against the chain and each other. Returns its number of legs."""
    backing = books["operator"]
    first, last = (int(row["blockNumber"]) for row in (backing.opening, backing.closing))
    expect({int(it.closing["blockNumber"]) for it in books.values()}, {last}, "the last block")
    expect(wei(backing.closing["balance"]), closed["circulating"], "the backing account")

    legs = legs_on_chain(house, first + 1, last)
    kinds = ("withdrawal_received", "deposit_claimed")
    booked = [entry for statement in books.values() for entry in statement.of_kind(*kinds)]
    expect(sorted(entry["id"] for entry in booked), sorted(legs), "the day's legs")
    for entry in booked:
        exact = {**entry, "amount": wei(entry["amount"])}
        expect({key: exact[key] for key in legs[entry["id"]]}, legs[entry["id"]], "a leg")

    sums: Counter[str] = Counter()
    for statement in books.values():
        for entry in statement.entries:
            is_outside = entry["kind"] in ("paid_in", "paid_out")
            sums[entry["kind"] if is_outside else "inside"] += wei(entry["amount"])
    expect(sums["inside"], 0, "what moved between the parties")
    return len(legs)


def check_books(house: House, days: list[Any]) -> None:
    parties = {name: f"bank --as {name}" for name in ("bank-01", "bank-02", "bank-03")}
    parties |= {ELM: AS_ELM, "operator": "operator"}

    def read(party: str, day: str) -> Statement:
        return read_all(
            lambda it: house.run(f"{parties[party]} statement --day {day} --format {it}")
        )

    books = [{party: read(party, closed["day"]) for party in parties} for closed in days]
    legs = [reconcile(house, closed, day) for closed, day in zip(days, books, strict=True)]
    for earlier, later in pairwise(books):
        for party in parties:
            ends = (earlier[party].closing, later[party].opening)
            closing, opening = ([row[key] for key in ("balance", "blockNumber")] for row in ends)
            expect(opening, closing, f"{party}'s opening")
    elm = [(it["kind"], Decimal(it["amount"])) for day in books for it in day[ELM].entries]
    kinds = ["paid_in", "deposit_claimed", "withdrawal_repaid", "withdrawal_paid", "paid_out"]
    expect(elm, list(zip(kinds, [1000, -100, 12.5, -12.5, -900], strict=True)), "the new bank")
    [returned] = books[0]["bank-02"].of_kind("deposit_claimed")
    link = [returned[key] for key in ("counterparty", "reason", "returnOf", "currency")]
    expect(link, [ELM, "AC04", books[0][ELM].entries[3]["id"], "EUR"], "the return")
    print(f"The statements of {len(days)} days agree with the chain's {legs} legs.")


def main(home: Path) -> None:
    sponsor, *payers = funded = [Wallet() for _ in range(4)]
    days: list[Any] = []
    stop = threading.Event()
    with deploy(home, funded) as house:
        source = allocation(house, "bank --as bank-01", "100000 --drawer any --refill")
        with ThreadPoolExecutor() as pool:
            load = [pool.submit(keep_paying, house, wallet, source, stop) for wallet in payers]
            load.append(pool.submit(keep_transferring, house, stop))
            try:
                serve_a_customer(house, sponsor)
                close(house, days, with_failover=True)
                with_two_officers(house, f"pay-out {shlex.quote(ELM)} 900")
                house.run(f"operator retire-bank {shlex.quote(ELM)}")
                close(house, days, with_failover=True)
            finally:
                stop.set()
            for client in load:
                client.result()
        expect(sponsor.outcome(house, "1", *withdrawal(source))[1], "finalized", "the last payment")
        close(house, days, with_failover=False)
        check_books(house, days)
        audit(house)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as folder:
        main(Path(folder))
