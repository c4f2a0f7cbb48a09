// `search-failovers.ts FOLDER SEEDS [FINDING]` searches the package in FOLDER, and prints its first such failure.
// It is a program of its own because the test runner's hooks make each promise several times slower.

import { load, searchFailovers } from "./failovers.ts";

const [folder, seeds, finding = ""] = process.argv.slice(2);
const kestrel = await load(folder);
for (let seed = 0; seed < Number(seeds); seed++) {
  const error = await searchFailovers(kestrel, seed).catch((error: Error) => error);
  if (!error?.message.match(finding)) continue;
  console.log(error.message);
  break;
}
