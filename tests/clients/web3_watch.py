"""Prints the hash of each transfer of the token, from a block on, as web3.py's filter gives it."""

import json
import sys
import time
from contextlib import suppress
from pathlib import Path

from requests import RequestException
from web3 import Web3
from web3.exceptions import Web3RPCError

url, address, from_block = sys.argv[1:]
abi = json.loads(Path("contracts/compiled/DevToken.abi.json").read_text())
token = Web3(Web3.HTTPProvider(url)).eth.contract(Web3.to_checksum_address(address), abi=abi)
watch = token.events.Transfer.create_filter(from_block=int(from_block))
while True:
    with suppress(RequestException, Web3RPCError):  # The node is restarting.
        for log in watch.get_new_entries():
            print(log["transactionHash"].to_0x_hex(), flush=True)
    time.sleep(0.1)
