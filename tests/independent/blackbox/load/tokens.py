"""Two officers that keep rotating one bank's token, and callers that try the old and the new."""

import secrets

from eth_utils.crypto import keccak

from blackbox.load.world import World


class Tokens:
    def __init__(self, world: World, bank: str) -> None:
        self.world, self.bank = world, bank
        self.rotations = 0
        world.recorder.tokens["token-0"] = world.recorder.tokens[bank]

    async def rotate(self) -> None:
        recorder, token = self.world.recorder, secrets.token_hex(16)
        self.rotations += 1
        recorder.tokens[f"token-{self.rotations}"] = token
        params = {"party": self.bank, "tokenHash": "0x" + keccak(text=token).hex()}
        params["commandId"] = f"{self.world.run}-rotation-{self.rotations}"
        request = await recorder.ask("harrowgate_rotateToken", params, party="operator")
        await self.try_token(self.rotations - 1)
        await self.try_token(self.rotations)
        approval = {"id": request["id"], "commandId": params["commandId"]}
        await recorder.settle(
            "harrowgate_approve", approval, party="approver", rotation=self.rotations
        )
        await self.try_token(self.rotations - 1)

    async def try_token(self, number: int) -> None:
        party = f"token-{number}"
        await self.world.recorder.call("harrowgate_getParty", {}, party=party, token=number)

    async def try_recent(self) -> None:
        await self.try_token(max(0, self.rotations - self.world.random.choice([0, 0, 1, 5])))
