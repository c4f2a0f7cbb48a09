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

    def set_wallet(self, wallet: Wallet) -> None:
        self.db.execute("INSERT INTO wallet VALUES (?, ?, ?, ?, ?)", [*asdict(wallet).values()])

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
        ids = [row[0] for row in self.db.execute(query, (limit,))]
        rows = list(enumerate(ids, self.next_nonce()))
        self.db.executemany("INSERT INTO nonces (nonce, payment) VALUES (?, ?)", rows)
        self.db.executemany("UPDATE payments SET state = 'sent' WHERE id = ?", zip(ids))
        return [nonce for nonce, _ in rows]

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
            AND abs(:now - checked_at) > :retry ORDER BY nonce LIMIT :limit) RETURNING nonce"""
        values = {"now": time.time(), "below": below, "retry": retry_s, "limit": limit}
        return [row[0] for row in self.db.execute(query, values)]

    def close_nonce(self, final: Copy, state: str, reason: str | None) -> None:
        """Records which copy spent a nonce, and its payment's new state. Only the first counts."""
        query = """UPDATE nonces SET spent_by = ? WHERE nonce = ? AND spent_by IS NULL
            RETURNING payment"""
        for (payment_id,) in self.db.execute(query, (final.hash, final.nonce)).fetchall():
            paid_by = final.hash if state == "paid" else None
            ended_at = None if state == "waiting" else time.time()
            self.db.execute(
                "UPDATE payments SET state = ?, reason = ?, hash = ?, ended_at = ? WHERE id = ?",
                (state, reason, paid_by, ended_at, payment_id),
            )

    def final_hashes(self) -> list[str]:
        query = "SELECT spent_by FROM nonces WHERE spent_by IS NOT NULL"
        return [row[0] for row in self.db.execute(query)]
