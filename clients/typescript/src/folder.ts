/// <reference types="node" />

import { createHash, randomUUID } from "node:crypto";
import { link, open, opendir, readFile, rm, stat } from "node:fs/promises";
import { join } from "node:path";
import type { Store } from "./store.ts";

/** A store with a file for each record, in a folder that exists on a local disk. */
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
      const file = await open(draft, "wx");
      // Before Node.js 20.10, `writeFile` ignores its option `flush`.
      await file
        .writeFile(value)
        .then(() => file.sync())
        .finally(() => file.close());
      await link(draft, this.#path(key)).catch(unless("EEXIST"));
    } finally {
      await rm(draft, { force: true });
    }
    return (await this.get(key))!;
  }

  async some(matches: (value: string) => boolean) {
    for await (const { name } of await opendir(this.folder)) {
      if (!/^[\da-f]{64}$/.test(name)) continue;
      if (matches(await readFile(join(this.folder, name), "utf8"))) return true;
    }
    return false;
  }

  /** No tool can give a copy the time at which a file's inode last changed. */
  async identity() {
    if ((await this.get("identity")) === undefined) await this.add("identity", "");
    const { ino, ctimeNs } = await stat(this.#path("identity"), { bigint: true });
    return `${ino} ${ctimeNs}`;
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
