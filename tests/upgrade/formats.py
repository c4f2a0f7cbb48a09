"""Fails if a call or a stored type has changed in a way that the last release could not read.

Two builds of one checkout agree on any change, so this compares the source with `formats.json`,
which `--record` writes at each release. It reads declarations as text. It does not see inside a
library's types or a `Serialize` that is written by hand, and takes a new name for a change.
"""

import json
import re
import sys
from collections.abc import Iterator
from pathlib import Path
from typing import TypedDict

ROOT = Path(__file__).resolve().parents[2]
RECORD = Path(__file__).with_suffix(".json")
# What these files declare is hashed, or stored by position, unless it is inside `Extensible`.
STORED = re.compile(
    r"crates/(ledger-rules/src/.*|log/src/(command|machine|fence|segments)|raft-rules/src/types"
    r"|protocol/src/(amendment|manifest|leg|batch|v1))\.rs"
)
# No node uses their types, but some have the names of types that nodes do use.
BENCH = ("bench", "verdict", "workload")
# What differs from the last release on purpose. Empty this when the formats are recorded.
EXCUSED = {
    # A review reads the signed heads instead, and needs every node upgraded.
    *("/follower/GetLastMark", "protocol::GetLastMark"),
}
ATTRIBUTE = r"#\[[^\[\]]*\]\s*"
ITEM = re.compile(
    rf"(?P<attributes>(?:{ATTRIBUTE})*)(?:pub(?:\(\w+\))? )?"
    r"\b(?P<kind>struct|enum|type) (?P<name>[A-Z]\w*)(?:<[^{(;=]*>)?\s*(?P<opening>[{(;=])"
)
CALL = re.compile(r'call!\(\s*(\w+) => (.*?),\s*"(/[\w/]+)"', re.DOTALL)
VARIANT_WITH_FIELDS = re.compile(rf"(?:{ATTRIBUTE})*(\w+) \{{(.*)\}}")


class Format(TypedDict):
    """`grows` says what may be added last: "variants", "fields" or "nothing"."""

    grows: str
    members: list[str]


Formats = dict[str, Format]


def members(text: str) -> list[str]:
    """Splits at commas, up to the bracket or the semicolon that ends the list."""
    found, depth = [""], 0
    for char in text:
        depth += (char in "([{<") - (char in ")]}>")
        if depth < 0 or (depth == 0 and char == ";"):
            break
        found += [""] if depth == 0 and char == "," else [found.pop() + char]
    plain = (
        re.sub(r"\bpub(\(\w+\))? |#\[(?!serde).*?\)\]", "", " ".join(m.split())) for m in found
    )
    return [member.strip() for member in plain if member.strip()]


def declarations(code: str) -> Iterator[tuple[str, Format]]:
    for item in ITEM.finditer(code):
        is_alias = item["kind"] == "type" and code[item.start("attributes") - 1] == "\n"
        is_alias &= item["name"] not in ("Error", "Result")
        if not is_alias and "erialize" not in item["attributes"]:
            continue
        name, own = item["name"], [] if item["opening"] == ";" else members(code[item.end() :])
        for place, member in enumerate(own):
            if item["kind"] == "enum" and (variant := VARIANT_WITH_FIELDS.fullmatch(member)):
                own[place] = f"{name}_{variant[1]}"
                yield own[place], Format(grows="fields", members=members(variant[2]))
        conversions = re.findall(r'(?:from|into) = "[^"]*"', item["attributes"])
        has_fields = item["opening"] in "{;"
        grows = "variants" if item["kind"] == "enum" else "fields" if has_fields else "nothing"
        yield name, Format(grows=grows, members=conversions or own)


class Source:
    """Every serialized type that a call or a stored type can hold."""

    def __init__(self, files: dict[str, str]) -> None:
        self.declared: dict[str, dict[str, Format]] = {}
        self.formats: Formats = {}
        self.frozen: set[str] = set()
        shipped = {
            file: re.sub(r"//.*", "", re.split(r"#\[cfg\(test\)\]\nmod \w+ \{", code)[0])
            for file, code in sorted(files.items())
        }
        for file, code in shipped.items():
            for name, declared in declarations(code):
                self.declared.setdefault(name, {})[file] = declared

        for file, code in shipped.items():
            for request, reply, path in CALL.findall(code):
                self.formats[path] = Format(grows="nothing", members=members(f"{request},{reply}"))
                self.reach(f"{request} {reply}", file, is_frozen=False)
        stored = [(n, f) for n, homes in self.declared.items() for f in homes if STORED.match(f)]
        wrapped = set(re.findall(r"Extensible<(\w+)", " ".join(shipped.values())))
        for name, file in stored:
            self.reach(name, file, is_frozen=name.split("_")[0] not in wrapped)

    def reach(self, text: str, user: str, is_frozen: bool) -> None:
        """A name stands for the declaration nearest to the file that uses it."""
        for wrapper, name in re.findall(r"(Extensible<)?\b([A-Z]\w*)", text):
            if homes := self.declared.get(name):
                crate = user.split("/")[1]
                near = [user, f"/{crate}/", f"crates/{crate.split('-')[0]}", "/protocol/"]
                file = max(homes, key=lambda home: [part in home for part in near])
                self.note(name, file, is_frozen and not wrapper)

    def note(self, name: str, file: str, is_frozen: bool) -> None:
        key, declared = f"{file.split('/')[1]}::{name}", self.declared[name][file]
        if key in self.frozen or (key in self.formats and not is_frozen):
            return
        self.frozen |= {key} if is_frozen else set()
        is_fixed = is_frozen and declared["grows"] == "fields"
        grows = "nothing" if is_fixed else declared["grows"]
        self.formats[key] = Format(grows=grows, members=declared["members"])
        for member in declared["members"]:
            is_variant = declared["grows"] == "variants"
            self.reach(
                re.sub(r"^[^_(]*(\(|$)", "", member) if is_variant else member, file, is_frozen
            )


def sources() -> dict[str, str]:
    paths = [path for path in ROOT.glob("crates/*/src/**/*.rs") if path.stem != "tests"]
    files = {str(path.relative_to(ROOT)): path.read_text() for path in paths}
    return {file: code for file, code in files.items() if file.split("/")[1] not in BENCH}


def fault(old: Format, new: Format) -> str | None:
    kept, added = new["members"][: (n := len(old["members"]))], new["members"][n:]
    added = [member for member in added if not member.startswith("#[serde(skip)]")]
    if kept != old["members"]:
        return f"must still start with {old['members']}"
    if added and old["grows"] == "nothing":
        return f"is frozen, and cannot gain {added}"
    if old["grows"] == "fields" and any("default" not in field for field in added):
        return f"needs #[serde(default)] on each of {added}"
    return None


def breaks(released: Formats, now: Formats) -> Iterator[str]:
    """A type that has left its crate is compared with the new ones of its name in other crates."""
    for key, old in released.items():
        name = key.split("::")[-1]
        moved = [new for new in now if new not in released and new.endswith(f"::{name}")]
        faults = [fault(old, now[new]) for new in ([key] if key in now else moved)]
        if all(faults) and key not in EXCUSED:
            yield f"{key} {faults[0] if faults else 'is gone'}"


def main() -> None:
    now = Source(sources()).formats
    if sys.argv[1:] == ["--record"]:
        lines = (f"{json.dumps(key)}: {json.dumps(now[key])}" for key in sorted(now))
        RECORD.write_text("{\n" + ",\n".join(lines) + "\n}\n")
    elif found := list(breaks(json.loads(RECORD.read_text()), now)):
        sys.exit(
            "\n".join(found) + "\nSee docs/contributing.md. If no byte changes, or no release has "
            "that format yet, run `python3 tests/upgrade/formats.py --record`."
        )


if __name__ == "__main__":
    main()
