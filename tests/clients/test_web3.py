"""web3.py with its defaults, or with our provider. web3.test.ts starts a devnet and runs this."""

import asyncio
import json
import os
import unittest
from pathlib import Path

from eth_typing import BlockNumber, HexStr
from hexbytes import HexBytes
from kestrel import CONNECTION, URL, connect, gateway
from web3 import AsyncWeb3, HTTPProvider, Web3, WebSocketProvider
from web3.exceptions import ContractLogicError, Web3Exception
from web3.types import TxReceipt, Wei

PAYEE = Web3.to_checksum_address("0x000000000000000000000000000000000000dead")
OTHER = Web3.to_checksum_address("0x000000000000000000000000000000000000beef")
ABI = json.loads(Path("contracts/compiled/DevToken.abi.json").read_text())

w3 = connect(HTTPProvider(URL) if os.environ["PROVIDER"] == "stock" else None)
token = w3.eth.contract(Web3.to_checksum_address(os.environ["TOKEN"]), abi=ABI)


def until_final(tx_hash: HexBytes) -> TxReceipt:
    assert CONNECTION.outcome(tx_hash).status == "success"
    return w3.eth.get_transaction_receipt(tx_hash)


class Defaults(unittest.TestCase):
    def test_sends_and_reads_the_block_and_the_past(self) -> None:
        receipt = until_final(w3.eth.send_transaction({"to": PAYEE, "value": Wei(5)}))
        number = receipt["blockNumber"]
        self.assertEqual(w3.eth.get_balance(PAYEE, number), 5)
        self.assertEqual(w3.eth.get_balance(PAYEE, BlockNumber(number - 1)), 0)
        self.assertEqual(w3.eth.get_block_receipts(number), [receipt])
        root_node = w3.eth.get_proof(PAYEE, [], number)["accountProof"][0]  # type: ignore[call-arg, arg-type]
        self.assertEqual(w3.keccak(root_node), w3.eth.get_block(number, True)["stateRoot"])
        self.assertIsNone(w3.eth.get_block("pending")["hash"])
        self.assertEqual(w3.eth.fee_history(1, number, [50])["reward"], [[10**9]])

    def test_deploys_and_calls_and_decodes_a_revert(self) -> None:
        factory = w3.eth.contract(abi=ABI, bytecode=os.environ["INITCODE"])
        address = until_final(factory.constructor().transact())["contractAddress"]
        deployed = w3.eth.contract(address, abi=ABI)
        self.assertEqual(deployed.functions.symbol().call(), "DEV")
        with self.assertRaisesRegex(ContractLogicError, "balance too low"):
            deployed.functions.transfer(PAYEE, 1).estimate_gas()

    def test_a_call_takes_an_override(self) -> None:
        own_balance = HexStr("0x475f5260205ff3")
        output = w3.eth.call(
            {"to": OTHER}, "latest", {OTHER: {"balance": Wei(5), "code": own_balance}}
        )
        self.assertEqual(int.from_bytes(output), 5)

    def test_logs_arrive_by_search_and_by_filter(self) -> None:
        watch = token.events.Transfer.create_filter(from_block="latest")
        watch.get_new_entries()
        receipt = until_final(token.functions.transfer(PAYEE, 9).transact())
        found = token.events.Transfer.get_logs(from_block=receipt["blockNumber"])
        self.assertEqual([log["args"]["value"] for log in found], [9])
        self.assertEqual(watch.get_new_entries(), list(found))

    def test_logs_arrive_by_subscription(self) -> None:
        async def listen() -> None:
            url = os.environ["ETH_RPC_URL"].replace("http", "ws")
            async with AsyncWeb3(WebSocketProvider(url)) as socket:
                await socket.eth.subscribe("logs", {"address": token.address})
                tx_hash = token.functions.transfer(PAYEE, 3).transact()
                pushed = await anext(socket.socket.process_subscriptions())
                self.assertEqual(pushed["result"], until_final(tx_hash)["logs"][0])

        asyncio.run(listen())

    def test_a_refused_withdrawal_ends_the_wait_and_frees_its_nonce(self) -> None:
        call = gateway(w3).functions.withdraw(bytes(32), b"\7" * 32, "bank-02")
        with self.assertRaisesRegex(Web3Exception, "allocation_missing"):
            call.transact({"value": Wei(1)})
        sent = call.transact({"value": Wei(1), "gas": 200_000})
        self.assertEqual(w3.eth.wait_for_transaction_receipt(sent)["status"], 0)
        end = CONNECTION.outcome(sent)
        self.assertEqual((end.status, end.reason), ("refused", "allocation_missing"))
        self.assertEqual(until_final(w3.eth.send_transaction({"to": PAYEE}))["status"], 1)

    def test_a_fee_cap_and_a_later_tip_are_accepted_together(self) -> None:
        caps = []
        for _ in range(3):
            caps.append(w3.eth.gas_price)
            until_final(w3.eth.send_transaction({"to": OTHER}))
        for cap in caps:
            tip = w3.eth.max_priority_fee
            sent = w3.eth.send_transaction(
                {"to": OTHER, "maxFeePerGas": cap, "maxPriorityFeePerGas": tip}
            )
        self.assertEqual(until_final(sent)["status"], 1)


if __name__ == "__main__":
    unittest.main()
