"""The SQLite file that all workers share. A transaction is synced here before it is sent."""

import json
import sqlite3
import time
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from dataclasses import asdict, dataclass
from pathlib import Path

from payment import Payment, PayoutError

SCHEMA = """
PRAGMA journal_mode = WAL;
PRAGMA synchronous = FULL;
CREATE TABLE IF NOT EXISTS wallet (
    address TEXT, chain_id INTEGER, generation INTEGER, first_nonce INTEGER, opening_balance TEXT
);
-- A file that an earlier release made has no row here.
CREATE TABLE IF NOT EXISTS genesis (hash TEXT NOT NULL);
-- The values of `kestrel_getRecovery` at which the chain had all that this file holds to be final.
CREATE TABLE IF NOT EXISTS recoveries (number INTEGER PRIMARY KEY);
CREATE TABLE IF NOT EXISTS payments (
    id TEXT PRIMARY KEY,
    terms TEXT NOT NULL,
    state TEXT NOT NULL DEFAULT 'waiting',  -- then 'sent', and 'paid' or 'failed'
    reason TEXT,
    hash TEXT,
    ended_at REAL
);
CREATE INDEX IF NOT EXISTS waiting ON payments (state) WHERE state = 'waiting';
-- A nonce belongs to one payment for good. `spent_by` is the final transaction that used it.
CREATE TABLE IF NOT EXISTS nonces (
    nonce INTEGER PRIMARY KEY,
    payment TEXT NOT NULL,
    spent_by TEXT,
    checked_at REAL NOT NULL DEFAULT 0
);
-- This index is what pays once: a payment cannot have two nonces that may still run.
CREATE UNIQUE INDEX IF NOT EXISTS one_open_nonce ON nonces (payment) WHERE spent_by IS NULL;
CREATE INDEX IF NOT EXISTS open_nonces ON nonces (nonce) WHERE spent_by IS NULL;
CREATE TABLE IF NOT EXISTS copies (
    nonce INTEGER NOT NULL,
    price INTEGER NOT NULL,  -- rises with each copy at a nonce, so each has a new hash
    hash TEXT NOT NULL,
    raw BLOB NOT NULL,
    is_filler INTEGER NOT NULL,
    sent_at REAL NOT NULL,
    rejection TEXT,
    PRIMARY KEY (nonce, price)
);
"""


@dataclass(frozen=True)
class Wallet:
    address: str
    chain_id: int
    generation: int
    first_nonce: int
    opening_balance: str


@dataclass(frozen=True)
class Copy:
    """One signed transaction: a payment, or a filler that spends its nonce and pays nobody."""

    nonce: int
    price: int
    hash: str
    raw: bytes
    is_filler: bool
    sent_at: float
    rejection: str | None = None


@dataclass(frozen=True)
class Spent:
    """The final transaction at one nonce."""

    hash: str
    payment: str
    is_filler: bool
    has_paid: bool


class Store:
    """Call the methods that write, other than `add`, inside `transaction()`."""

    def __init__(self, path: Path) -> None:
        self.db = sqlite3.connect(path, timeout=60, isolation_level=None)
        self.db.executescript(SCHEMA)

    @contextmanager
    def transaction(self) -> Iterator[None]:
        """Excludes every other writer. Never wait for the network inside it."""
        self.db.execute("BEGIN IMMEDIATE")
        with self.db:
            yield

    def add(self, payments: Iterable[Payment]) -> int:
        """Adds all or none, and returns how many were new. Adding one again changes nothing."""
        added = 0
        with self.transaction():
            for payment in payments:
                payment.check()
                terms = json.dumps(asdict(payment))
                insert = "INSERT OR IGNORE INTO payments (id, terms) VALUES (?, ?)"
                if self.db.execute(insert, (payment.id, terms)).rowcount:
                    added += 1
                elif self.payment(payment.id) != payment:
                    raise PayoutError(f"payment {payment.id} exists with other terms")
        return added

    def wallet(self) -> Wallet | None:
        row = self.db.execute("SELECT * FROM wallet").fetchone()
        return Wallet(*row) if row else None

    def genesis(self) -> str | None:
        row = self.db.execute("SELECT hash FROM genesis").fetchone()
        return row[0] if row else None

    def set_wallet(self, wallet: Wallet, genesis: str) -> None:
        self.db.execute("INSERT INTO genesis VALUES (?)", (genesis,))
        self.db.execute("INSERT INTO wallet VALUES (?, ?, ?, ?, ?)", [*asdict(wallet).values()])

    def recovery(self) -> int:
        return int(self.db.execute("SELECT coalesce(max(number), 0) FROM recoveries").fetchone()[0])

    def set_recovery(self, number: int) -> None:
        self.db.execute("INSERT OR IGNORE INTO recoveries VALUES (?)", (number,))

    def payments(self) -> list[Payment]:
        rows = self.db.execute("SELECT terms FROM payments").fetchall()
        return [Payment(**json.loads(terms)) for (terms,) in rows]

    def payment(self, payment_id: str) -> Payment:
        row = self.db.execute("SELECT terms FROM payments WHERE id = ?", (payment_id,)).fetchone()
        return Payment(**json.loads(row[0]))

    def payment_at(self, nonce: int) -> Payment:
        row = self.db.execute("SELECT payment FROM nonces WHERE nonce = ?", (nonce,)).fetchone()
        return self.payment(row[0])

    def outcomes(self) -> list[tuple[str, str, str | None, str | None, float | None]]:
        query = "SELECT id, state, reason, hash, ended_at FROM payments ORDER BY rowid"
        return self.db.execute(query).fetchall()

    def next_nonce(self) -> int:
        query = "SELECT coalesce((SELECT max(nonce) + 1 FROM nonces), first_nonce) FROM wallet"
        return int(self.db.execute(query).fetchone()[0])

    def assign_nonces(self, limit: int) -> list[int]:
        """Gives the oldest waiting payments the next nonces."""
        query = "SELECT id FROM payments WHERE state = 'waiting' ORDER BY rowid LIMIT ?"
        waiting = [row[0] for row in self.db.execute(query, (limit,))]
        ids = [payment_id for payment_id in waiting if not self.fail_if_invalid(payment_id)]
        rows = list(enumerate(ids, self.next_nonce()))
        self.db.executemany("INSERT INTO nonces (nonce, payment) VALUES (?, ?)", rows)
        self.db.executemany("UPDATE payments SET state = 'sent' WHERE id = ?", zip(ids))
        return [nonce for nonce, _ in rows]

    def fail_if_invalid(self, payment_id: str) -> bool:
        """Release 0.2.0 stored amounts that cannot be signed."""
        try:
            self.payment(payment_id).check()
        except PayoutError:
            self.set_state(payment_id, "failed", "invalid_terms")
            return True
        return False

    def fillers(self, start: int) -> int:
        """How many nonces from `start` on have a filler."""
        query = "SELECT count(DISTINCT nonce) FROM copies WHERE nonce >= ? AND is_filler"
        return int(self.db.execute(query, (start,)).fetchone()[0])

    def highest_price(self) -> int:
        return int(self.db.execute("SELECT max(price) FROM copies").fetchone()[0])

    def copies(self, nonce: int) -> list[Copy]:
        """Oldest first."""
        query = "SELECT * FROM copies WHERE nonce = ? ORDER BY price"
        return [Copy(*row) for row in self.db.execute(query, (nonce,))]

    def save(self, copy: Copy) -> Copy:
        query = "INSERT OR REPLACE INTO copies VALUES (?, ?, ?, ?, ?, ?, ?)"
        self.db.execute(query, [*asdict(copy).values()])
        return copy

    def open_nonces(self, start: int, limit: int) -> list[int]:
        query = "SELECT nonce FROM nonces WHERE spent_by IS NULL AND nonce >= ? ORDER BY 1 LIMIT ?"
        return [row[0] for row in self.db.execute(query, (start, limit))]

    def claim_spent(self, below: int, retry_s: float, limit: int) -> list[int]:
        """Open nonces under `below` that no worker has looked up lately. This only saves work."""
        query = """UPDATE nonces SET checked_at = :now WHERE nonce IN (
            SELECT nonce FROM nonces WHERE spent_by IS NULL AND nonce < :below
            AND abs(:now - checked_at) > :retry ORDER BY checked_at, nonce LIMIT :limit)
            RETURNING nonce"""
        values = {"now": time.time(), "below": below, "retry": retry_s, "limit": limit}
        return [row[0] for row in self.db.execute(query, values)]

    def close_nonce(self, final: Copy, state: str, reason: str | None) -> None:
        """Records which copy spent a nonce, and its payment's new state. Only the first counts."""
        query = """UPDATE nonces SET spent_by = ? WHERE nonce = ? AND spent_by IS NULL
            RETURNING payment"""
        for (payment_id,) in self.db.execute(query, (final.hash, final.nonce)).fetchall():
            # With a reason, an earlier file has paid it.
            is_own = state == "paid" and not reason
            self.set_state(payment_id, state, reason, final.hash if is_own else None)

    def set_state(
        self, payment_id: str, state: str, reason: str | None, paid_by: str | None = None
    ) -> None:
        self.db.execute(
            "UPDATE payments SET state = ?, reason = ?, hash = ?, ended_at = ? WHERE id = ?",
            (state, reason, paid_by, None if state == "waiting" else time.time(), payment_id),
        )

    def spent(self) -> list[Spent]:
        query = """SELECT spent_by, payment, is_filler, payments.hash IS spent_by FROM nonces
            JOIN copies ON copies.nonce = nonces.nonce AND copies.hash = spent_by
            JOIN payments ON id = payment ORDER BY nonces.nonce"""
        return [Spent(*row) for row in self.db.execute(query)]
