"""A bank that joins in mid-run, and from then on does all that the first banks do."""

import itertools
import secrets

from blackbox.load.business import token_hash
from blackbox.load.session import Session
from blackbox.load.world import UNIT


async def admit(session: Session, bank: str) -> None:
    world, banks = session.world, session.banks
    token = world.recorder.tokens[bank] = secrets.token_hex(16)
    banks.counters[bank] = itertools.count()
    await banks.command("operator", "addBank", bank=bank, tokenHash=token_hash(token))
    # The manual says that it has no cash, so its books open with none, whatever it is told.
    books = {"bank": bank, "free": "0x0", "allocated": "0x0", "seq": 0}
    session.opening["banks"][bank] = books
    world.recorder.write("newcomer", books=books)
    for url in world.recorder.cluster["ledger"]:
        call = await world.recorder.settle("harrowgate_getBalance", {}, party=bank, url=url)
        world.recorder.write("expected", holder=bank, got=call.get("error"), wanted=None)
    request = await banks.command("operator", "payIn", bank=bank, amount=hex(10**9 * UNIT))
    await banks.command("approver", "approve", id=request["id"])
    world.banks.append(bank)
