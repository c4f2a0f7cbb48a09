// Compiles each contract into compiled/: its runtime bytecode, which genesis installs, and its ABI.
// With --check it writes nothing, and fails if the committed files differ from the source's.

import { mkdirSync, readFileSync, writeFileSync } from "node:fs";
import solc from "solc";

const contracts = ["Gateway", "GatewayV1", "DevToken", "DevPayout", "DevApps", "Probe"];
/** @param {string} path */
const here = (path) => new URL(path, import.meta.url);

const input = {
  language: "Solidity",
  sources: Object.fromEntries(
    contracts.map((name) => [`${name}.sol`, { content: readFileSync(here(`${name}.sol`), "utf8") }]),
  ),
  settings: {
    evmVersion: "osaka",
    viaIR: true,
    optimizer: { enabled: true, runs: 1_000_000 },
    // Without metadata, editing a comment leaves the bytecode, and so every genesis hash, alone.
    metadata: { appendCBOR: false },
    outputSelection: { "*": { "*": ["abi", "evm.deployedBytecode.object"] } },
  },
};
const output = JSON.parse(solc.compile(JSON.stringify(input)));
for (const problem of output.errors ?? []) {
  console.error(problem.formattedMessage);
  process.exitCode = 1;
}

for (const name of process.exitCode ? [] : contracts) {
  const { abi, evm } = output.contracts[`${name}.sol`][name];
  const files = {
    [`compiled/${name}.hex`]: evm.deployedBytecode.object,
    [`compiled/${name}.abi.json`]: `${JSON.stringify(abi)}\n`,
  };
  for (const [path, text] of Object.entries(files)) {
    if (!process.argv.includes("--check")) {
      mkdirSync(here("compiled"), { recursive: true });
      writeFileSync(here(path), text);
    } else if (readFileSync(here(path), "utf8") !== text) {
      console.error(`contracts/${path} does not match ${name}.sol; run "npm run build" in contracts/`);
      process.exitCode = 1;
    }
  }
}
