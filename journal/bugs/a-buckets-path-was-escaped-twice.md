# A bucket's path was escaped twice

- **Topic:** The archive and history

**Found by** a model that tested the archive from outside.

**How it showed.** An archive that was moved to `s3://kestrel/zürich` was not found, and new history went to `z%25C3%25BCrich`.

**Cause.** The URL's path has its escapes, and the library escaped it again.

**Fix.** The path is decoded. If the doubly escaped path already holds a node's part of the chain, as release 0.2.0 left it, that stays in use.

**Test.** `a_path_with_an_accent_means_itself_unless_the_last_release_has_used_it`.

**Cost.** One listing at a node's first call, and only for such a path.
