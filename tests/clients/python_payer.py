"""`python_payer.py URL KEY FOLDER PAYMENTS` makes a JSON list of payments at once, as payer.ts does."""

import json
import os
import sys
import threading
import time
from typing import Any

from eth_account import Account
from kestrel_client import Connection, FolderStore, Payer

url, key, folder, payments = sys.argv[1:]
account = Account.from_key(key)
first = int(given) if (given := os.environ.get("FIRST_NONCE")) else None
payer = Payer(Connection(url, viewer=account), account, FolderStore(folder), first_nonce=first)


def pay(index: int, payment: dict[str, Any]) -> None:
    after = payment.pop("after", None)
    while after and not os.path.exists(after):
        time.sleep(0.05)
    payment["value"] = int(payment["value"])
    payment["timeout_s"] = payment.pop("timeoutMs", 120_000) / 1000
    payment["accept_within_s"] = payment.pop("acceptWithinMs", 60_000) / 1000
    payment["renews_expired"] = payment.pop("renewsExpired", False)
    payment["most_gas"] = payment.pop("mostGas", 2**64)
    try:
        end = payer.pay(**payment)
        how: str = end.rejection or end.reason or end.verdict
    except Exception as error:  # noqa: BLE001 (The test judges it.)
        how = type(error).__name__
    os.write(1, f"{index} {how}\n".encode())


for each in enumerate(json.loads(payments)):
    threading.Thread(target=pay, args=each).start()
