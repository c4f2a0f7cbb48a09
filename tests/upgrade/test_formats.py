"""That the check of formats passes the stand-in for the next release, and fails careless changes."""

import unittest

import next_release
from formats import Source, breaks, sources

JOBS, LOG = "crates/protocol/src/jobs.rs", "crates/protocol/src/log.rs"
COMMANDS = "crates/log/src/command.rs"
FIELD = r"\g<0> #[serde(default)] pub later: u64,"
CARELESS = [
    (JOBS, r"pub struct Job \{", FIELD, "protocol::Job must still start"),
    (JOBS, r"pub wants_copies: bool,", r"\g<0> pub later: u64,", "protocol::Terms needs"),
    (JOBS, r"pub worked_ms: u64", "pub worked_ms: i64", "protocol::Renew must still start"),
    (JOBS, "/prover/Assign", "/prover/Stop", "/prover/Assign is gone"),
    (LOG, r"pub struct Append \{.*?(?=^\})", FIELD, "protocol::Append is frozen"),
    (COMMANDS, r"pub enum Request \{", r"\g<0> First,", "log::Request must still start"),
    (COMMANDS, r"recovery: u64,", FIELD, "log::Request_Mark is frozen"),
]


def breaks_in(tree: next_release.Tree) -> list[str]:
    before = sources()
    after = {file: tree.files[file].decode() for file in before}
    return list(breaks(Source(before).formats, Source(after).formats))


class Check(unittest.TestCase):
    def test_the_next_release_breaks_nothing(self) -> None:
        self.assertEqual(breaks_in(next_release.edited()), [])

    def test_each_careless_change_is_named(self) -> None:
        for file, pattern, new, expected in CARELESS:
            with self.subTest(expected):
                tree = next_release.Tree()
                tree.replace(file, pattern, new)
                self.assertIn(expected, "\n".join(breaks_in(tree)))
