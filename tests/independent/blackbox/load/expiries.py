"""Brings books that were read at different moments to one moment.

A cluster with no traffic still changes, when allocations from before the record expire.
"""

from blackbox.recorder import Json


def bring_forward(books: Json, statements: dict[str, list[Json]]) -> None:
    """Applies the expiries that `statements`, read last, has past the end of the books' own.

    A replica's statement is read before its allocations and balances. So only an update that the
    replica had not yet shown can excuse a difference, and any other difference is left to be seen.
    """
    listed = {allocation["id"]: allocation for allocation in books["allocations"]}
    for bank, statement in statements.items():
        own = books["updates"][bank]
        late = statement[len(own) :]
        if not late or own + late != statement or any(u["kind"] != "expired" for u in late):
            continue
        books["updates"][bank] = statement
        for update in late:
            allocation = listed.get(update["id"], {})
            was_open = allocation.get("state") in ("offered", "live")
            if was_open and update["owner"] == bank and allocation["amount"] == update["amount"]:
                allocation |= {"state": update["state"], "amount": update["remaining"]}
        if cash(books["banks"][bank]) in [before(bank, update) for update in late]:
            books["banks"][bank] |= {key: late[-1][key] for key in ("free", "allocated")}


def cash(row: Json) -> tuple[int, int]:
    return int(row["free"], 16), int(row["allocated"], 16)


def before(bank: str, expiry: Json) -> tuple[int, int]:
    free, allocated = cash(expiry)
    returned = int(expiry["amount"], 16) if expiry["owner"] == bank else 0
    return free - returned, allocated + returned
