"""Checks each relative link and anchor in the Markdown, and each page that the code names."""

import re
import subprocess
import sys
from collections import Counter
from collections.abc import Iterator
from functools import cache
from pathlib import Path
from urllib.parse import unquote

FENCED = re.compile(r"^ *```.*?^ *```$", re.MULTILINE | re.DOTALL)
CODE = re.compile(r"`[^`\n]*`")
LINK = re.compile(r"\]\(([^)\s]+)\)")
HEADING = re.compile(r"^#+ (.*)", re.MULTILINE)
NAMED_PAGE = r"\b(docs|journal|journal/bugs)/[a-z0-9-]+\.md(#[a-z0-9_-]+)?"


def git(*args: str) -> list[str]:
    return subprocess.check_output(["git", *args], text=True).splitlines()


def prose(page: Path) -> str:
    return FENCED.sub("", page.read_text())


@cache
def anchors(page: Path) -> set[str]:
    """As GitHub makes them: a repeated heading gets a number."""
    titles = (LINK.sub("", title).lower() for title in HEADING.findall(prose(page)))
    slugs = Counter(re.sub(r"[^\w -]", "", title).replace(" ", "-") for title in titles)
    return {f"{slug}-{n}" if n else slug for slug, count in slugs.items() for n in range(count)}


def leads_somewhere(target: Path, anchor: str) -> bool:
    if anchor and target.suffix == ".md" and target.exists():
        return anchor in anchors(target.resolve())
    return target.exists()


def broken() -> Iterator[str]:
    for page in map(Path, git("ls-files", "--cached", "--others", "--exclude-standard", "*.md")):
        for link in LINK.findall(CODE.sub("", prose(page))):
            path, _, anchor = unquote(link).partition("#")
            target = page.parent / path if path else page
            if "://" not in link and not leads_somewhere(target, anchor):
                yield f"{page}: {link}"
    for found in git("grep", "-IoE", NAMED_PAGE, "--", ":!*.md"):
        path, _, anchor = found.rpartition(":")[2].partition("#")
        if not leads_somewhere(Path(path), anchor):
            yield found


if __name__ == "__main__":
    if links := list(broken()):
        sys.exit("\n".join(["These links lead nowhere:", *links]))
