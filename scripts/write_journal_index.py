"""Writes the index in journal/README.md from the list under each entry's title.

    python3 scripts/write_journal_index.py [--check]

journal/README.md describes that list.
"""

import re
import sys
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

JOURNAL = Path(__file__).resolve().parents[1] / "journal"
INDEX = JOURNAL / "README.md"
MARKER = "<!-- scripts/write_journal_index.py writes the rest of this page. -->\n"
HEAD = re.compile(r"# (.+)\n\n((?:- \*\*.+\n)*)")
FIELD = re.compile(r"- \*\*(.+?):\*\* (.+)")

DECISION_TOPICS = [
    "Legs and the hold list",
    "The chain's rules",
    "Builders and provers",
    "Execution and state",
    "Replication",
    "The log and its followers",
    "Wallets and the public ports",
    "Operating",
    "Testing",
    "Measurements",
]
BUG_TOPICS = [
    "Restores and recoveries",
    "Replicas, disks and clocks",
    "Links and followers",
    "The archive and history",
    "Rules of the chain",
    "Wallets",
    "Banks",
    "Admission and load",
    "The operator's tools and the manual",
]


@dataclass(frozen=True)
class Entry:
    path: Path
    title: str
    fields: dict[str, str]

    def link(self, text: str) -> str:
        return f"[{text}]({self.path.relative_to(JOURNAL)})"

    def overturned_by(self) -> str:
        """The field, with its links made relative to the index."""

        def moved(link: re.Match[str]) -> str:
            return f"]({(self.path.parent / link[1]).resolve().relative_to(JOURNAL)})"

        return re.sub(r"\]\((.+?)\)", moved, self.fields.get("Overturned by", ""))


def read(path: Path, topics: list[str], required: list[str]) -> Entry:
    head = HEAD.match(path.read_text())
    fields = dict(FIELD.findall(head[2])) if head else {}
    if not head or fields.get("Topic") not in topics or not fields.keys() >= set(required):
        lines = "".join(f"- **{name}:** ...\n" for name in required)
        sys.exit(f"{path} must begin:\n\n# Title\n\n{lines}\nThe topics are: {'; '.join(topics)}")
    return Entry(path, head[1], fields)


def by_topic(folder: Path, topics: list[str], required: list[str]) -> dict[str, list[Entry]]:
    paths = sorted(path for path in folder.glob("*.md") if path != INDEX)
    entries = [read(path, topics, required) for path in paths]
    return {topic: [it for it in entries if it.fields["Topic"] == topic] for topic in topics}


def index_lines() -> Iterator[str]:
    yield "\n## Decisions"
    for topic, entries in by_topic(JOURNAL, DECISION_TOPICS, ["Topic", "Summary"]).items():
        yield f"\n### {topic}\n\n| Entry | Summary | Overturned by |\n| --- | --- | --- |"
        for it in entries:
            yield f"| {it.link(it.path.stem)} | {it.fields['Summary']} | {it.overturned_by()} |"
    yield "\n## Bugs"
    for topic, entries in by_topic(JOURNAL / "bugs", BUG_TOPICS, ["Topic"]).items():
        yield f"\n### {topic}\n"
        for it in entries:
            later = it.overturned_by()
            yield f"- {it.link(it.title)}" + (f" (overturned by: {later})" if later else "")


if __name__ == "__main__":
    old = INDEX.read_text()
    new = old.partition(MARKER)[0] + MARKER + "".join(f"{line}\n" for line in index_lines())
    if "--check" not in sys.argv:
        INDEX.write_text(new)
    elif new != old:
        sys.exit("journal/README.md is out of date: run scripts/write_journal_index.py")
