"""Writes the manual's tables of commands, metrics, alerts and reasons from the source and a binary.

    KESTREL=target/debug/kestrel python scripts/write_reference.py [--check]

Each table lies between `<!-- generated: NAME -->` and `<!-- end -->` in a page under docs/. The keys
of the config files are described by hand, so it only checks that none is missing.
"""

import os
import re
import subprocess
import sys
import tempfile
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]
GENERATED = re.compile(r"(<!-- generated: (\w+) -->\n).*?(<!-- end -->)", re.DOTALL)

# The first pattern that matches a metric's name gives its section.
METRIC_SECTIONS = {
    "The archive": r"kestrel_(GROUP|archive|state)_",
    "Raft, on both groups": r"kestrel_raft_",
    "The ledger": r"kestrel_ledger_",
    "The log": r"kestrel_log_",
    "Rpc nodes and fronts": r"kestrel_(rpc|front)_",
    "Builders and provers": r"kestrel_(block|builder|confirm|hold|next|partic|proof|submis|wrong)",
    "Followers": r"kestrel_(check|feed|false|head|records|snap|standby|tomb|upgrade|verifier)",
    "Any node": r"",
}

# The messages of errors that only pass on another type's message.
WRAPPED = {"OutOfRange": "{parameter}: must be from {least} to {most}"}

# For each table of a config file, TOML that leads into it.
DESCRIPTION_TABLES = ["", "[chain]", "[archive]", "[time]", "[participant.any]", "[[host]]"]
NODE_TABLES = ["", "[drain]", "[public]", "[public.limits]"]


def kestrel(*args: str) -> str:
    done = subprocess.run(
        [os.environ["KESTREL"], *args], check=False, capture_output=True, text=True
    )
    return done.stdout + done.stderr


def source(path: str) -> str:
    """A file's text, with Rust's continued strings joined."""
    return re.sub(r"\\\n\s*", "", (ROOT / path).read_text())


def table(headings: list[str], rows: Iterable[Iterable[str]]) -> str:
    body = [[cell.replace("|", r"\|") for cell in row] for row in rows]
    assert body, f"found no rows for {headings}"
    return "".join(f"| {' | '.join(row)} |\n" for row in [headings, ["---"] * len(headings), *body])


def snake_case(variant: str) -> str:
    return re.sub(r"(?<!^)(?=[A-Z])", "_", variant).lower()


def subcommands(*path: str) -> list[tuple[str, str]]:
    listed = kestrel(*path, "-h").partition("Commands:\n")[2].partition("\n\n")[0]
    return re.findall(r"^  (?!help )(\S+) +(.*)", listed, re.MULTILINE)


def command_rows(*path: str) -> Iterator[tuple[str, str]]:
    for name, about in subcommands(*path):
        usage = re.findall(r"Usage: \S+ (.*)", kestrel(*path, name, "-h"))[0]
        shown = f"`{re.sub(r'[<>]', '', usage.replace(' [OPTIONS]', ''))}`"
        has_section = not path and subcommands(name)
        yield f"[{shown}](#kestrel-{name})" if has_section else shown, f"{about}."


def commands() -> str:
    headings = ["Command", "What it does"]
    groups = (name for name, _ in subcommands() if subcommands(name))
    return table(headings, command_rows()) + "".join(
        f"\n### kestrel {name}\n\n{table(headings, command_rows(name))}" for name in groups
    )


def metrics() -> str:
    rows: dict[str, list[tuple[str, str]]] = {title: [] for title in METRIC_SECTIONS}
    lines = source("crates/node/src/metric_help.txt")
    for name, meaning in re.findall(r"^(\w+) (.*)", lines, re.MULTILINE):
        title = next(title for title, start in METRIC_SECTIONS.items() if re.match(start, name))
        rows[title].append((f"`{name}`", meaning))
    return "\n".join(
        f"### {title}\n\n{table(['Metric', 'Meaning'], rows[title])}" for title in rows
    )


def alerts() -> str:
    rule = r'alert: (\w+)\n.*?severity: (\w+).*?summary: "?([^\n]*?)"?\n'
    rules = re.sub(r"{{ with .*? end }}", "", source("ops/alerts.yml"))
    rules = re.sub(r"{{ \$labels\.(\w+) }}", lambda label: label[1].upper(), rules)
    rows = sorted(re.findall(rule, rules, re.DOTALL))
    return table(["Alert", "Severity", "Meaning"], ((f"`{name}`", *rest) for name, *rest in rows))


def refusals() -> str:
    messages = source("crates/protocol/src/reason.rs").partition("fn message")[2]
    arms = re.findall(r'Self::(\w+) => {?\s*"(.*)"', messages)
    return table(["Reason", "Meaning"], sorted((f"`{snake_case(v)}`", text) for v, text in arms))


def command_errors() -> str:
    variants = source("crates/ledger-rules/src/outcome.rs").partition("enum CommandError")[2]
    variant = r'#\[error\(\s*"(.*)"[^"]*?\)\]\s*(?:#\[strum\(serialize = "(\w+)"\)\]\s*)?(\w+)'
    rows = (
        (f"`{reason or snake_case(name)}`", re.sub(r"{\w+}", "…", WRAPPED.get(name, message)))
        for message, reason, name in re.findall(variant, variants)
    )
    return table(["Reason", "Message"], sorted(rows))


TABLES: dict[str, Callable[[], str]] = {
    write.__name__: write for write in (commands, metrics, alerts, refusals, command_errors)
}


def accepted_keys(command: list[str], tables: list[str]) -> Iterator[str]:
    """Asks the binary, whose error for an unknown key lists the known ones."""
    for start in tables:
        with tempfile.NamedTemporaryFile("w", suffix=".toml") as file:
            print(start, "no_such_key = 0", sep="\n", file=file, flush=True)
            error = kestrel(*command, file.name)
        keys = re.findall(r"`(\w+)`", error.partition("`no_such_key`, expected")[2])
        assert keys, error
        yield from keys


def undescribed_keys() -> set[str]:
    keys = {*accepted_keys(["init"], DESCRIPTION_TABLES)}
    keys |= {*accepted_keys(["node", "--config"], NODE_TABLES)}
    quoted = " ".join(re.findall(r"`[^`\n]+`", source("docs/configuration.md")))
    return keys - set(re.findall(r"\w+", quoted))


def problems(check_only: bool) -> Iterator[str]:
    for page in ROOT.glob("docs/*.md"):
        old = page.read_text()
        new = GENERATED.sub(lambda found: f"{found[1]}\n{TABLES[found[2]]()}\n{found[3]}", old)
        if new != old and check_only:
            yield f"docs/{page.name} is out of date: run scripts/write_reference.py"
        elif new != old:
            page.write_text(new)
    if keys := undescribed_keys():
        yield f"docs/configuration.md lacks these keys: {', '.join(sorted(keys))}"


if __name__ == "__main__":
    sys.exit("\n".join(problems("--check" in sys.argv)) or 0)
