"""A store with a file for each record, in a folder on a local disk."""

import hashlib
import os
import re
import tempfile
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path


class FolderStore:
    """The folder must exist."""

    def __init__(self, folder: str | os.PathLike[str]) -> None:
        self._folder = Path(folder)

    def get(self, key: str) -> str | None:
        self._folder.stat()
        with suppress(FileNotFoundError):
            return self._read(key)
        return None

    def add(self, key: str, value: str) -> str:
        with tempfile.NamedTemporaryFile(dir=self._folder, suffix=".draft") as draft:
            draft.write(value.encode())
            draft.flush()
            os.fsync(draft.fileno())
            with suppress(FileExistsError):
                os.link(draft.name, self._path(key))
        return self._read(key)

    def some(self, matches: Callable[[str], object]) -> bool:
        with os.scandir(self._folder) as files:
            records = (Path(it) for it in files if re.fullmatch("[0-9a-f]{64}", it.name))
            return any(matches(it.read_text("utf-8")) for it in records)

    def identity(self) -> str:
        """No tool can give a copy the time at which a file's inode last changed."""
        if self.get("identity") is None:
            self.add("identity", "")
        facts = self._path("identity").stat()
        return f"{facts.st_ino} {facts.st_ctime_ns}"

    def _path(self, key: str) -> Path:
        return self._folder / hashlib.sha256(key.encode()).hexdigest()

    def _read(self, key: str) -> str:
        value = self._path(key).read_text("utf-8")
        # Its writer may have died before it had synced the name.
        folder = os.open(self._folder, os.O_RDONLY)
        try:
            os.fsync(folder)
        finally:
            os.close(folder)
        return value
