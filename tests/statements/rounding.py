"""On a chain that takes any amount, camt rounds what it must and says so, unless told not to."""

import tempfile
from decimal import ROUND_DOWN, Decimal
from pathlib import Path

import devnet
from documents import expect, read_camt, read_csv, signed
from house import Commands

SMALL = "--ledgers 1 --logs 1 --builders 1 --provers 1 --confirmers 1 --verifiers 1 --banks 2"
AMOUNTS = ["0.000000000000000001", "1.5", "0.000004", "0.000004", "0.000004", "2.123456789"]
DAY, NEXT_DAY = "2024-02-28", "2024-02-29"


def check_rounded(commands: Commands, statement: str) -> None:
    exact = read_csv(commands.run(statement))
    ends = [Decimal(row["balance"]) for row in (exact.opening, exact.closing)]
    opening, closing = (end.quantize(Decimal("0.00001"), ROUND_DOWN) for end in ends)
    for message in ("camt.053", "camt.054"):
        commands.refuses(f"{statement} --format {message} --exact", "amount_too_precise")
        text = commands.run(f"{statement} --format {message}")
        expect(commands.run(f"{statement} --format {message} --round"), text, "with no currency")
        document = read_camt(message, text)
        entries = list(document.iter("{*}Ntry"))
        expect(opening + sum(map(signed, entries)), closing, "the rounded entries' sum")
        balances = [signed(balance) for balance in document.iter("{*}Bal")]
        expect(balances, [opening, closing] if message == "camt.053" else [], "the balances")
        for entry, row in zip(entries, exact.entries, strict=True):
            amount = Decimal(row["amount"])
            note = None if signed(entry) == amount else f"Rounded from {abs(amount):f}"
            expect(entry.findtext("{*}AddtlNtryInf"), note, "an entry's note")
            expect(abs(signed(entry) - amount) < Decimal("0.00001"), True, f"the error in {row}")
        note = document[0][-1][-1].text
        expect([f"{end:f}" in note for end in ends], [True, True], f"the exact balances in {note}")


def main(home: Path) -> None:
    with devnet.start(home / "devnet", SMALL.split()):
        commands = Commands(home / "devnet")
        for day in (DAY, NEXT_DAY):
            for amount in AMOUNTS:
                commands.run(f"bank --as bank-01 transfer {amount} --to bank-02")
            commands.run(f"operator close-day {day}")
            for bank in ("bank-01", "bank-02"):
                check_rounded(commands, f"bank --as {bank} statement --day {day}")
        commands.run("operator pay-in bank-01 1000000000000000000")
        commands.run("operator close-day 2024-03-01")
        huge = "operator statement --bank bank-01 --day 2024-03-01"
        commands.refuses(f"{huge} --format camt.053 --round", "amount_too_large")
        expect(len(read_csv(commands.run(huge)).entries), 1, "the CSV's entries")
        commands.run("operator set-currency EUR")
        commands.run("operator close-day 2024-03-02")
        euros = "bank --as bank-02 statement --day 2024-03-02 --format camt.053 --round"
        balances = read_camt("camt.053", commands.run(euros)).iter("{*}Bal")
        expect([signed(it) % 1 for it in balances], [Decimal("0.24")] * 2, "the cents")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as folder:
        main(Path(folder))
