// Compiles each contract into compiled/: its runtime bytecode, which genesis installs, and its ABI.
// It also writes the calls that deploy ERC-4337's entry points, from their authors' packages.
// With --check it writes nothing, and fails if the committed files differ from the source's.

import { mkdirSync, readFileSync, writeFileSync } from "node:fs";
import solc from "solc";

const contracts = [
  "Access",
  "Gateway",
  "GatewayV1",
  "GatewayV2",
  "DevToken",
  "DevPayout",
  "DevApps",
  "Probe",
  "UnknownToken",
];
// With these, the CREATE2 deployer gives each entry point its usual address.
const entryPointSalts = {
  "07": "90d8084deab30c2a37c45e8d47f49f2f7965183cb6990a98943ef94940681de3",
  "08": "0a59dbff790c23c976a548690c27297883cc66b4c67024f9117b0238995e35e9",
};
/** @param {string} path */
const here = (path) => new URL(path, import.meta.url);

/**
 * @param {string[]} names of source files
 * @param {object} optimizing
 */
function compile(names, optimizing) {
  /** @param {string} path */
  const read = (path) => readFileSync(here(path), "utf8");
  const input = {
    language: "Solidity",
    sources: Object.fromEntries(names.map((name) => [`${name}.sol`, { content: read(`${name}.sol`) }])),
    settings: {
      evmVersion: "osaka",
      ...optimizing,
      // Without metadata, editing a comment leaves the bytecode, and so every genesis hash, alone.
      metadata: { appendCBOR: false },
      outputSelection: { "*": { "*": ["abi", "evm.deployedBytecode.object"] } },
    },
  };
  /** @param {string} path */
  const fromPackage = (path) => ({ contents: read(`node_modules/${path}`) });
  const output = JSON.parse(solc.compile(JSON.stringify(input), { import: fromPackage }));
  for (const problem of output.errors ?? []) {
    console.error(problem.formattedMessage);
    process.exitCode = 1;
  }
  return Object.assign({}, ...Object.values(output.contracts ?? {}));
}

const own = compile(contracts, { viaIR: true, optimizer: { enabled: true, runs: 1_000_000 } });
// These stand for what users deploy, so they get the usual settings.
const samples = compile(["SampleTokens"], { optimizer: { enabled: true, runs: 200 } });

/** @type {Record<string, string>} */
const files = {};
for (const name of process.exitCode ? [] : contracts) {
  const { abi, evm } = own[name];
  files[`compiled/${name}.hex`] = evm.deployedBytecode.object;
  files[`compiled/${name}.abi.json`] = `${JSON.stringify(abi)}\n`;
}
for (const name of process.exitCode ? [] : ["PlainToken", "RegulatedToken", "OpaqueToken", "ERC1967Proxy"]) {
  files[`compiled/${name}.hex`] = samples[name].evm.deployedBytecode.object;
}
for (const [version, salt] of Object.entries(entryPointSalts)) {
  const artifact = here(`node_modules/entry-point-${version}/artifacts/EntryPoint.json`);
  const { bytecode } = JSON.parse(readFileSync(artifact, "utf8"));
  files[`compiled/EntryPoint${version}.deploy.hex`] = salt + bytecode.slice(2);
}

for (const [path, text] of Object.entries(files)) {
  if (!process.argv.includes("--check")) {
    mkdirSync(here("compiled"), { recursive: true });
    writeFileSync(here(path), text);
  } else if (readFileSync(here(path), "utf8") !== text) {
    console.error(`contracts/${path} does not match its source; run "npm run build" in contracts/`);
    process.exitCode = 1;
  }
}
