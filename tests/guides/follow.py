"""Follows a page of the manual as a reader would: in one shell, in an empty folder.

In a `console` block, a line that starts with `$ ` is a command, and goes on after a backslash. The
lines below it must appear in its output, in order. `…` matches anything, and spacing is ignored. The
command must succeed, unless the page shows an error or a stall. A block whose first line has
`file=NAME` is saved under that name. Other blocks are not run.
"""

import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from select import select

from relay import patient_relay

ROOT = Path(__file__).resolve().parents[2]
# Nothing here measures time. This only ends a step that would otherwise hang.
PATIENCE_S = 240
BLOCK = re.compile(r"^```([^\n]*)\n(.*?)^```$", re.MULTILINE | re.DOTALL)
STEP = re.compile(r"^\$ ((?:.*\\\n)*.*)\n((?:(?!\$ ).*\n)*)", re.MULTILINE)
# A reader is slower than the cluster, and a script is not. So these commands, which are safe to
# repeat, are repeated until they show what the page does.
REPEATABLE = re.compile(
    r"kestrel (status|audit|backup|bootstrap)|cast (rpc|balance|estimate|receipt)|curl "
)


class Mismatch(Exception):
    """A command did not do what the page says."""


@dataclass
class Step:
    command: str
    shown: str

    def matches(self, code: int, output: str) -> bool:
        fails = self.shown.lower().startswith(("error", "stalled"))
        lines = (" ".join(line.split()) for line in output.splitlines())
        return fails == (code != 0) and all(
            any(pattern.fullmatch(line) for line in lines) for pattern in self.patterns()
        )

    def patterns(self) -> Iterator[re.Pattern[str]]:
        for line in self.shown.splitlines():
            parts = (re.escape(" ".join(part.split())) for part in line.split("…"))
            yield re.compile(".*".join(parts))


@dataclass
class Shell:
    bash: subprocess.Popen[str]
    outputs: Path

    def run(self, command: str) -> tuple[int, str]:
        assert self.bash.stdin and self.bash.stdout
        # Each command gets a new file, since a background job keeps the one that it started with.
        with tempfile.NamedTemporaryFile("r", dir=self.outputs) as output:
            script = f"{{ {command}\n}} </dev/null >'{output.name}' 2>&1; echo $?"
            print(script, file=self.bash.stdin, flush=True)
            ended = select([self.bash.stdout], [], [], PATIENCE_S)[0]
            if not ended or not (code := self.bash.stdout.readline()):
                raise Mismatch(f"$ {command}\nnever returned, and printed:\n{output.read()}")
            return int(code), output.read()

    def take(self, step: Step) -> None:
        deadline = time.monotonic() + PATIENCE_S
        while not step.matches(*(result := self.run(step.command))):
            if not REPEATABLE.match(step.command) or time.monotonic() > deadline:
                code, output = result
                raise Mismatch(
                    f"$ {step.command}\nThe page shows:\n{step.shown}"
                    f"It exited with {code}, and printed:\n{output}"
                )
            time.sleep(0.2)


@contextmanager
def shell_in(home: Path, folder: Path) -> Iterator[Shell]:
    """A shell that has the tools which the pages ask for. Its jobs end with it."""
    tools = home / "bin"
    tools.mkdir()
    (tools / "kestrel").symlink_to(Path(os.environ["KESTREL"]).resolve())
    (tools / "cast").symlink_to(next(ROOT.glob("node_modules/@foundry-rs/cast-*/bin/cast")))
    (home / "node_modules").symlink_to(ROOT / "node_modules")
    with (
        patient_relay() as relay,
        subprocess.Popen(
            ["bash", "-u", "-o", "pipefail"],
            cwd=folder,
            env={"PATH": f"{tools}:{os.environ['PATH']}", "HOME": str(home)},
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
            process_group=0,
        ) as bash,
    ):
        try:
            shell = Shell(bash, home)
            url = f"{relay}/${{ETH_RPC_URL##*:}}"
            for wallet in ("cast", "npx"):
                shell.run(f'{wallet}() {{ ETH_RPC_URL={url} command {wallet} "$@"; }}')
            yield shell
        finally:
            os.killpg(bash.pid, signal.SIGKILL)


def follow(page: str, home: Path) -> int:
    """Returns how many commands it ran."""
    folder = home / "reader"
    folder.mkdir()
    count = 0
    with shell_in(home, folder) as shell:
        for kind, text in BLOCK.findall(page):
            if name := kind.partition("file=")[2]:
                (folder / name).write_text(text)
            elif kind == "console":
                for command, shown in STEP.findall(text):
                    print(f"$ {command}", flush=True)
                    shell.take(Step(command, shown))
                    count += 1
    return count


if __name__ == "__main__":
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    # A failure leaves the folder, with the nodes' logs.
    scratch = Path(tempfile.mkdtemp(prefix="kestrel-guide-"))
    assert follow(Path(sys.argv[1]).read_text(), scratch), "the page has no commands"
    shutil.rmtree(scratch, ignore_errors=True)
