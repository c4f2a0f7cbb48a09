"""`python_payer.py URL KEY FOLDER PAYMENTS` makes a JSON list of payments at once, and prints how."""

import json
import sys
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from eth_account import Account
from kestrel_client import Connection, FolderStore, KestrelError, Payer

url, key, folder, payments = sys.argv[1:]
payer = Payer(Connection(url), Account.from_key(key), FolderStore(folder))


def pay(payment: dict[str, Any]) -> str:
    try:
        end = payer.pay(**{**payment, "value": int(payment["value"])})
    except (KestrelError, TypeError, FileNotFoundError) as error:
        return type(error).__name__
    return end.reason or end.verdict


with ThreadPoolExecutor(32) as threads:
    print(json.dumps(list(threads.map(pay, json.loads(payments)))))
