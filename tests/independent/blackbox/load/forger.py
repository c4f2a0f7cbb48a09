"""A client with the builder's token, which submits old and doctored submissions."""

import copy

from blackbox.load.world import World
from blackbox.recorder import Json


def flipped(text: str, digit: int = -1) -> str:
    digits = list(text)
    digits[digit] = f"{int(digits[digit], 16) ^ 1:x}"
    return "".join(digits)


def forgeries(genuine: Json) -> list[tuple[str, Json]]:
    """Doctored copies of a submission, each with the reason that the documents give for it."""
    found: list[tuple[str, Json]] = []

    def forge(reason: str) -> Json:
        found.append((reason, copy.deepcopy(genuine)))
        return found[-1][1]

    forge("bad_proof")["proof"] = flipped(genuine["proof"], 10)
    forge("wrong_parent")["header"] = flipped(genuine["header"], 20)
    forge("wrong_manifest")["manifest"]["carried"] = flipped(genuine["manifest"]["carried"])
    forge("missing_confirmation")["confirmations"].pop()
    stranger = genuine["confirmations"][0] | {"participant": "stranger"}
    forge("foreign_confirmation")["confirmations"].append(stranger)
    forge("bad_gateway_proof")["gatewayProof"]["accountProof"].pop()
    legs = genuine["legs"]
    if legs:
        forge("leg_mismatch")["legs"].pop()
        forge("leg_mismatch")["legs"] = []
        forge("leg_mismatch")["legs"].append(legs[0])
        for key in legs[0].keys() - {"kind"}:
            altered = "bank-00" if key == "recipient" else flipped(legs[0][key])
            forge("leg_mismatch")["legs"][0][key] = altered
    if len(legs) > 1:
        forge("leg_mismatch")["legs"].reverse()
    return found


async def resubmit(world: World) -> None:
    number = hex(max(1, world.head - world.random.choice([0, 0, 1, 5, 50])))
    call = await world.recorder.call("harrowgate_getCommit", {"number": number}, party="builder")
    if commit := call.get("result"):
        doctored = world.chance(0.7)
        genuine = commit["submission"]
        submission = world.random.choice(forgeries(genuine))[1] if doctored else genuine
        await world.recorder.call(
            "harrowgate_commit", submission, party="builder", doctored=doctored
        )
