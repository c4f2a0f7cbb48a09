"""Copies this checkout's crates to a folder, and turns the copy into a stand-in for the next release.

It follows docs/contributing.md to add a protocol version with a rule, a Raft command and a stored
row, and a field to three messages. Each edit names a type or a function and not a line, so that it
outlasts changes around it. Files that come out as they were keep their times, and are not rebuilt.
"""

import re
import sys
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
COPIED = ["Cargo.toml", "Cargo.lock", "crates", "contracts"]
SKIPPED = {"node_modules", "fixtures"}


class Tree:
    def __init__(self) -> None:
        paths = [path for name in COPIED for path in [ROOT / name, *(ROOT / name).rglob("*")]]
        names = [path.relative_to(ROOT) for path in paths if path.is_file()]
        self.files = {
            str(name): (ROOT / name).read_bytes()
            for name in names
            if SKIPPED.isdisjoint(name.parts)
        }

    def find(self, file: str, pattern: str) -> re.Match[str]:
        found = re.search(pattern, self.files[file].decode(), re.DOTALL | re.MULTILINE)
        if not found:
            sys.exit(f"{file} no longer has `{pattern}`: update {__file__}")
        return found

    def replace(self, file: str, pattern: str, new: str) -> None:
        """`new` can refer to the pattern's groups."""
        found = self.find(file, pattern)
        before, after = found.string[: found.start()], found.string[found.end() :]
        self.files[file] = (before + found.expand(new) + after).encode()

    def insert_after(self, file: str, pattern: str, code: str) -> None:
        self.replace(file, pattern, rf"\g<0>{code}")

    def add_last(self, file: str, item: str, code: str) -> None:
        """Adds a last field or variant to a struct or an enum."""
        self.replace(file, rf"(\b{item} \{{$.*?)^\}}", rf"\1{code},\n}}")

    def write(self, folder: Path) -> None:
        for name, contents in self.files.items():
            path = folder / name
            if not path.exists() or path.read_bytes() != contents:
                path.parent.mkdir(parents=True, exist_ok=True)
                path.write_bytes(contents)


def raise_versions(tree: Tree) -> int:
    """Another release's number also keeps its build products apart from this one's."""
    tree.insert_after("Cargo.toml", r'^version = "[0-9.]+', "-next")
    file, constant = "crates/protocol/src/lib.rs", r"(pub const VERSION: u32 = )(\d+)"
    version = int(tree.find(file, constant)[2]) + 1
    tree.replace(file, constant, rf"\g<1>{version}")
    return version


def add_rule(tree: Tree, version: int) -> None:
    """The first block of the version gives the account 0x5555…55 a nonce, which moves the root."""
    forks = "crates/protocol/src/fork.rs"
    tree.add_last(forks, "enum Fork", "Marker")
    tree.insert_after(forks, r"fn first_version.*?match self \{", f"Self::Marker => {version},")
    rule = """
        if env.has(crate::Fork::Marker) && !crate::Fork::Marker.is_active_in(parent_version) {
            let marked = kestrel_protocol::AccountChange { nonce: 1, ..Default::default() };
            let accounts = vec![([0x55; 20].into(), Some(marked))];
            return Some(kestrel_protocol::Changes { accounts, code: Vec::new() });
        }"""
    tree.insert_after("crates/rules/src/contracts.rs", r"fn installed_by_upgrade\(.*?\{", rule)


def add_command_and_row(tree: Tree, version: int) -> None:
    """Once the version is active, the log's leader counts in a new row, which each replica shows."""
    variant = "Count(kestrel_protocol::encoding::Extensible<u64>)"
    tree.add_last("crates/log/src/command.rs", "enum Request", variant)
    apply = """
        crate::Request::Count(more) => {
            let count: u64 = tables.get(STATE, b"count").map_or(0, |row| kestrel_raft::decode(&row));
            tables.put(STATE, b"count", kestrel_raft::encode(&(count + *more)));
        }"""
    tree.insert_after("crates/log/src/machine.rs", r"fn serve\(.*?match request \{", apply)
    count = f"""
        let row = replica.read(|_, tables| tables.get(crate::machine::STATE, b"count"));
        health.set("count", row.map(|row| kestrel_raft::decode::<u64>(&row)));
        if replica.read(|log, _| log.activated()) >= Some({version}) {{
            replica.propose(crate::Command::V2(crate::Request::Count(1.into()))).await.ok();
        }}"""
    tree.insert_after("crates/log/src/node.rs", r"async fn report\(.*?loop \{", count)


def add_fields(tree: Tree) -> None:
    field = "#[serde(default)] pub later: Option<u64>"
    tree.add_last("crates/raft-rules/src/elect/peers.rs", "struct Report", field)
    for file, message, made in [
        ("crates/protocol/src/jobs.rs", "struct Job", r"Some\(Self \{"),
        ("crates/node/src/pulse.rs", "struct Pong", r"Ok\(Pong \{"),
    ]:
        tree.add_last(file, message, field)
        tree.insert_after(file, made, "later: Some(7),")


def edited() -> Tree:
    tree = Tree()
    version = raise_versions(tree)
    add_rule(tree, version)
    add_command_and_row(tree, version)
    add_fields(tree)
    return tree


if __name__ == "__main__":
    edited().write(Path(sys.argv[1]))
