"""A page that is wrong must fail."""

import tempfile
import unittest
from pathlib import Path

from follow import Mismatch, follow


def run(session: str, before: str = "") -> int:
    with tempfile.TemporaryDirectory() as home:
        return follow(f"{before}```console\n{session}\n```\n", Path(home))


class Following(unittest.TestCase):
    def test_commands_share_a_shell_and_the_pages_files(self) -> None:
        session = "$ NAME=a.txt\n$ cat \\\n  $NAME\none 1\nth…\n$ echo error: no; false\nerror: …"
        self.assertEqual(run(session, "```text file=a.txt\none   1\ntwo\nthree\n```\n"), 3)

    def test_a_wrong_page_fails(self) -> None:
        for session in (
            "$ echo free 300\nfree 30",
            "$ seq 2\n2\n1",
            "$ false | cat",
            "$ ID=$(false)",
            "$ echo $NEVER_SET",
            "$ echo error: no\nerror: no",
        ):
            with self.subTest(session), self.assertRaises(Mismatch):
                run(session)


if __name__ == "__main__":
    unittest.main()
