/// <reference types="node" />

import { createHash, randomUUID } from "node:crypto";
import { link, open, readFile, rm, stat, writeFile } from "node:fs/promises";
import { join } from "node:path";
import type { Store } from "./nonces.ts";

/**
 * A store with a file for each record, in a folder on a local disk. The folder must exist, since a
 * new one in its place, as after a failed mount, would let every payment be made again.
 */
export class FolderStore implements Store {
  constructor(private readonly folder: string) {}

  async get(key: string) {
    await stat(this.folder);
    const value = await readFile(this.#path(key), "utf8").catch(unless("ENOENT"));
    // Its writer may have died before it had synced the name.
    if (value !== undefined) await this.#syncNames();
    return value;
  }

  async add(key: string, value: string) {
    const draft = join(this.folder, `${randomUUID()}.draft`);
    try {
      await writeFile(draft, value, { flush: true });
      await link(draft, this.#path(key)).catch(unless("EEXIST"));
    } finally {
      await rm(draft, { force: true });
    }
    return (await this.get(key))!;
  }

  #path(key: string) {
    return join(this.folder, createHash("sha256").update(key).digest("hex"));
  }

  async #syncNames() {
    const folder = await open(this.folder);
    await folder.sync().finally(() => folder.close());
  }
}

const unless = (code: string) => (error: NodeJS.ErrnoException) => {
  if (error.code !== code) throw error;
  return undefined;
};
