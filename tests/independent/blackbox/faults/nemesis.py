"""Seeded faults, within what the documents say is tolerated.

Each role has its own lanes, which overlap freely. A lane strikes one node and waits until it is
ready again, and a Raft group has a lane for each member of a minority. A damaged replica counts as
lost until it has been wiped, since it may find the damage at any time.
"""

import asyncio
import random
import signal
from collections.abc import Callable

from blackbox.faults.devnet import Devnet, Node
from blackbox.recorder import Json, now

Weights = dict[str, int]
MILD: Weights = {"kill": 6, "pause": 6, "wipe": 4}
SLOW: Weights = {"slow link": 3, "slow disk": 3, "slow cpu": 3}
ANY: Weights = MILD | SLOW | {"old disk": 4, "flip": 3, "truncate": 3}
ANY |= {"cut off": 4, "power cut": 4, "failed sync": 3, "clock leap": 3}
LEAPS_MS = [sign * ms for ms in (20_000, 8 * 3_600_000) for sign in (1, -1)]
GROUPS = ("ledger", "log")
SUBMISSIONS = ["/ledger/Commit", "/log/Append", "eth_sendRawTransaction"]
INJECTED: dict[str, Json] = {
    "rival": {"fault": "compete"},
    "lost replies": {"fault": "drop_replies", "calls": SUBMISSIONS, "share": 0.5},
    "slow proofs": {"fault": "slow_proofs", "factor": 10},
}
# The faults that leave a submission in doubt, or make several race, by role.
RIVALRY: dict[str, Weights] = {"builder": {"rival": 20}, "prover": {"slow proofs": 10}}
RIVALRY |= {role: {"lost replies": 10} for role in (*GROUPS, "rpc", "front")}


async def fail_syncs(node: Node, only: Json, limit_s: float) -> bool:
    """Fails its syncs until it stops, or for `limit_s`. Leaves it dead, and says if it stopped."""
    node.should_run, deadline = False, now() + limit_s
    await node.set_fault({"fault": "fail_sync", "only": only})
    while node.is_alive() and now() < deadline:
        await asyncio.sleep(0.05)
    stopped = not node.is_alive()
    await node.kill()
    await node.set_fault(None)
    return stopped


async def slow_down(node: Node, way: str, for_s: float, rng: random.Random) -> None:
    """A slow CPU runs for a tenth of every 100 ms."""
    if way == "slow cpu":
        for _ in range(round(10 * for_s)):
            node.signal(signal.SIGSTOP)
            await asyncio.sleep(0.09)
            node.signal(signal.SIGCONT)
            await asyncio.sleep(0.01)
    else:
        fault = "slow_link" if way == "slow link" else "slow_sync"
        await node.set_fault({"fault": fault, "delay_ms": rng.choice([50, 300, 1000])})
        await asyncio.sleep(for_s)
        await node.set_fault(None)


class Nemesis:
    def __init__(self, devnet: Devnet, seed: int, note: Callable[..., None]) -> None:
        self.devnet, self.seed, self.note = devnet, seed, note
        self.struck: set[Node] = set()

    async def supervise(self) -> None:
        """Does the runbook's part: a node that stops on a damaged disk starts on an empty one."""
        while True:
            for node in self.devnet.nodes:
                if node.should_run and not node.is_alive():
                    # A panic means that the node ran on bad data without noticing.
                    noticed = node.damaged and "RUST_BACKTRACE" not in node.last_words()
                    what = "damage detected" if noticed else "crash"
                    code = node.child and node.child.wait()
                    self.note(what=what, node=node.name, code=code, log=node.last_words())
                    if node.damaged:
                        node.wipe()
                    node.start()
            await asyncio.sleep(0.5)

    async def pick(self, role: str, rng: random.Random) -> Node:
        nodes = self.devnet.of_role(role)
        rng.shuffle(nodes)
        if role in GROUPS and rng.random() < 0.6:
            statuses = await asyncio.gather(*(n.status() for n in nodes if n not in self.struck))
            leaders = {status["name"] for status in statuses if status.get("leader")}
            nodes.sort(key=lambda node: node.name not in leaders)
        node = next(node for node in nodes if node not in self.struck)
        self.struck.add(node)
        return node

    async def strike(self, role: str, actions: Weights, rng: random.Random) -> None:
        node = await self.pick(role, rng)
        [action] = rng.choices(list(actions), list(actions.values()))
        away_s = rng.choice([0, 0.3, 1, 3, 7])
        if action == "old disk":
            await node.save("old")
            await asyncio.sleep(rng.uniform(1, 6))
        self.note(what=action, node=node.name, awayS=away_s)
        if action == "pause":
            node.signal(signal.SIGSTOP)
            await asyncio.sleep(away_s + 0.3)
            node.signal(signal.SIGCONT)
        elif action in SLOW:
            await slow_down(node, action, away_s + 2, rng)
        elif action in INJECTED:
            await node.set_fault(INJECTED[action])
            await asyncio.sleep(away_s + 2)
            await node.set_fault(None)
        elif action in ("cut off", "clock leap"):
            peers = [peer.name for peer in self.devnet.nodes if peer is not node]
            leap = {"fault": "clock", "offset_ms": rng.choice(LEAPS_MS)}
            await node.set_fault({"fault": "cut", "peers": peers} if action == "cut off" else leap)
            await asyncio.sleep(away_s + 0.3)
            await node.set_fault(None)
        else:
            if action == "failed sync":
                await fail_syncs(node, {"path": "/", "after": rng.randrange(4)}, 2)
            await node.kill()
            if action == "power cut":
                node.cut_power()
            elif action == "wipe":
                node.wipe()
            elif action == "old disk":
                node.restore("old")
            elif action in ("flip", "truncate"):
                self.note(
                    what="damaged", node=node.name, file=node.damage(rng, action == "truncate")
                )
            await asyncio.sleep(away_s)
            node.start()
            while rng.random() < 0.3:
                await asyncio.sleep(rng.uniform(0, 0.8))
                self.note(what="kill while starting", node=node.name)
                await node.kill()
                node.start()
        await node.ready()
        if node.damaged and role in GROUPS:
            await asyncio.sleep(6)
            await node.kill()
            node.wipe()
            node.start()
            await node.ready()
        self.note(what="ready", node=node.name)
        self.struck.remove(node)

    async def lane(self, role: str, actions: Weights, rng: random.Random, end: float) -> None:
        while now() < end:
            await asyncio.sleep(rng.uniform(0.5, 5))
            await self.strike(role, actions, rng)

    async def kill_together(self, nodes: list[Node], rng: random.Random) -> None:
        """A minority of each group may also come back on empty or old disks."""
        rng.shuffle(nodes)
        groups = ([node for node in nodes if node.role == role] for role in GROUPS)
        unlucky = [node for group in groups for node in group[: len(group) // 2]]
        disks = {node: rng.choice(["own", "empty", "old"]) for node in unlucky}
        await asyncio.gather(*(node.save("old") for node, disk in disks.items() if disk == "old"))
        await asyncio.sleep(rng.uniform(1, 3))
        named = {node.name: disks.get(node, "own") for node in nodes}
        power_cut = rng.random() < 0.5
        self.note(what="power cut together" if power_cut else "kill together", disks=named)
        await asyncio.gather(*(node.kill() for node in nodes))
        for node in nodes if power_cut else []:
            node.cut_power()
        for node, disk in disks.items():
            if disk == "empty":
                node.wipe()
            elif disk == "old":
                node.restore("old")
        rng.shuffle(nodes)
        for node in nodes:
            await asyncio.sleep(rng.uniform(0, 0.1))
            node.start()
        await asyncio.gather(*(node.ready() for node in nodes))

    async def run(self, duration_s: float) -> None:
        """Rounds of overlapping faults, each ended by killing a whole role or every node."""
        rng = random.Random(self.seed)
        roles = sorted({node.role for node in self.devnet.nodes})
        lanes = [(role, ANY) for role in roles]
        for role in GROUPS:
            lanes += [(role, ANY)] * ((len(self.devnet.of_role(role)) - 3) // 2)
        end = now() + duration_s
        while now() < end:
            round_end = min(end, now() + rng.uniform(8, 25))
            async with asyncio.TaskGroup() as group:
                for role, actions in lanes:
                    group.create_task(
                        self.lane(role, actions, random.Random(rng.random()), round_end)
                    )
            everything = rng.random() < 0.5
            nodes = (
                list(self.devnet.nodes) if everything else self.devnet.of_role(rng.choice(roles))
            )
            await self.kill_together(nodes, rng)
            await asyncio.sleep(2)
