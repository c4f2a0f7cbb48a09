"""A wallet that pays as viem does: it fills, and then sends synchronously or has its receipt held.

Each of those calls stands for older ones, and is also written as them. So every check of sends,
receipts and pending nonces covers it.
"""

from blackbox.load.wallets import Intent, Wallet
from blackbox.load.world import UNIT
from blackbox.recorder import Json, is_definite

SYNC = "eth_sendRawTransactionSync"
TIMED_OUT = 4
# The first is over before any block is final.
TIMEOUTS_MS = [1, 4000]


def accepts(call: Json) -> bool:
    return "result" in call or call.get("error", {}).get("code") == TIMED_OUT


class StockWallet:
    def __init__(self, wallet: Wallet, peers: list[str]) -> None:
        self.wallet, self.peers = wallet, peers
        self.world, self.recorder = wallet.world, wallet.world.recorder

    def write_as(self, call: Json, method: str, params: list[Json], **more: Json) -> None:
        if "result" in more:
            call = {key: value for key, value in call.items() if key != "error"}
        self.recorder.write_call(call | {"method": method, "params": params} | more)

    async def step(self) -> None:
        sender, to = self.wallet.address, self.world.random.choice(self.peers)
        fill = await self.recorder.call("eth_fillTransaction", {"from": sender, "to": to})
        if "result" not in fill:
            return
        nonce = fill["result"]["tx"]["nonce"]
        self.write_as(fill, "eth_getTransactionCount", [sender, "pending"], result=nonce)
        intent = Intent(to, self.world.random.randint(1, UNIT))
        if self.world.chance(0.4):
            intent = self.wallet.withdraw(self.wallet.pick_allocation())
        signed = self.wallet.sign(intent, int(nonce, 16))
        if self.world.chance(0.5):
            await self.send_and_wait(signed)
        elif await self.wallet.send(signed):
            await self.recorder.call("eth_getTransactionReceipt", signed[0], path="/wallet")

    async def send_and_wait(self, signed: tuple[str, str]) -> None:
        (hash_, raw), timeout_ms = signed, self.world.random.choice(TIMEOUTS_MS)
        call = await self.recorder.call(SYNC, raw, timeout_ms, hash=hash_)
        if not accepts(call):
            self.write_as(call, "eth_sendRawTransaction", [])
            if not is_definite(call):
                await self.wallet.send(signed)
            return
        self.write_as(call, "eth_sendRawTransaction", [], result=hash_)
        self.world.accepted.append(hash_)
        if "result" in call:
            self.write_as(call, "eth_getTransactionReceipt", [])
