"""Sends each argument, a transaction in JSON, with web3.py's defaults. Prints the last hash."""

import json
import sys

from kestrel import URL, connect
from web3 import HTTPProvider

w3 = connect(HTTPProvider(URL))
hashes = [w3.eth.send_transaction(json.loads(argument)) for argument in sys.argv[1:]]
print(hashes[-1].to_0x_hex())
