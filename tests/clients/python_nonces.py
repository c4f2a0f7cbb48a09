"""Lets failovers.test.ts drive the Python `Nonces`. It reads a JSON list of payers, each a list of
calls with the answers that they got, and prints each call's questions and result."""

import json
import sys
from typing import Any

from kestrel_client.nonces import Look, Nonces, StoreIsBehind

LOOK = ("nonce", "gap", "recovery", "askedMs", "answeredMs", "withinMs", "quietMs")


class Script:
    """Stands for the store and for the node."""

    def __init__(self) -> None:
        self.answers: list[Any] = []
        self.questions: list[Any] = []

    def ask(self, *question: object) -> Any:
        self.questions.append(question)
        return self.answers.pop(0)

    def get(self, key: str) -> Any:
        return self.ask(key)

    def identity(self) -> Any:
        return self.ask()

    def add(self, key: str, value: str) -> Any:
        compact = json.dumps(json.loads(value), separators=(",", ":"))
        return value if (saved := self.ask(key, compact)) == compact else saved


def replay(calls: list[dict[str, Any]]) -> list[object]:
    script, ends = Script(), list[object]()
    nonces = Nonces(script, sys.argv[1], 0)
    for call in calls:
        script.answers, script.questions = call["answers"], []
        first, *rest = call["args"]
        try:
            if call["name"] == "save":
                nonces.save(first, *rest)
                result: object = None
            else:
                name = {"maySign": "may_sign", "mayEnd": "may_end"}.get(call["name"], "check")
                look = Look(*(first.get(field) for field in LOOK))
                result = getattr(nonces, name)(look, script.ask, *rest[1:])
        except StoreIsBehind:
            result = "StoreIsBehind"
        ends.append({"questions": script.questions, "result": result})
    return ends


print(json.dumps([replay(calls) for calls in json.load(sys.stdin)]))
