"""What a forked process must not share with its parent.

Two processes on one socket read each other's replies, and a lock that another thread held at the
fork is never released in the child.
"""

import os
from collections.abc import Callable
from typing import Generic, TypeVar

T = TypeVar("T")


class PerProcess(Generic[T]):
    def __init__(self, make: Callable[[], T]) -> None:
        self._make = make
        self._made: dict[int, T] = {}

    def get(self) -> T:
        # A server that forks in C may not run the hooks of `os.register_at_fork`.
        if (pid := os.getpid()) not in self._made:
            self._made.setdefault(pid, self._make())
        return self._made[pid]
