"""`python_forks.py URL KEY FOLDER PAYEE` pays from forked workers, and prints their verdicts.

At the fork the parent has an open socket, and one of its threads has the wallet's turn.
"""

import multiprocessing
import os
import sys
import threading
from typing import Any
from unittest.mock import patch

from eth_account import Account
from kestrel_client import Connection, FolderStore, NodeError, Payer

url, key, folder, payee = sys.argv[1:]
account, connection = Account.from_key(key), Connection(url)
payer = Payer(connection, account, FolderStore(folder))
parent, is_signing, sign = os.getpid(), threading.Event(), account.sign_transaction


def sign_in_workers(transaction: Any) -> Any:
    if os.getpid() == parent:
        is_signing.set()
        threading.Event().wait()
    return sign(transaction)


def pay(number: int) -> str:
    # Rivals for a nonce can use up one call's attempts.
    while (end := payer.pay(str(number), to=payee, value=1)).verdict == "unknown":
        print(end.cause, file=sys.stderr)
    return end.verdict


def fail() -> None:
    """Its error must survive the way back to the parent."""
    connection.request("no_such_method")


with patch.object(account, "sign_transaction", sign_in_workers):
    threading.Thread(target=pay, args=[-1], daemon=True).start()
    is_signing.wait()
    connection.request("web3_clientVersion")
    with multiprocessing.get_context("fork").Pool(4) as pool:
        print(*pool.map(pay, range(8), 1), end=" ")
        try:
            pool.apply(fail)
        except NodeError as error:
            print(error.code)
