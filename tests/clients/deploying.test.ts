// Deployment tools, and the contracts that they expect at the same address on every chain.

import assert from "node:assert/strict";
import { resolve } from "node:path";
import { type TestContext, test } from "node:test";
import {
  type Hex,
  concat,
  erc20Abi,
  getContractAddress,
  parseEther,
  parseEventLogs,
  zeroHash,
} from "viem";
import {
  entryPoint07Abi,
  entryPoint07Address,
  entryPoint08Address,
  getUserOperationHash,
  toPackedUserOperation,
} from "viem/account-abstraction";
import { connect } from "../../examples/typescript/kestrel.ts";
import { devKey, startDevnet } from "../devnet.ts";
import { FORGE, clientsOf, copyOfProject } from "./clients.ts";
import { PAYEE, TOKEN_CODE, TOKEN_INITCODE } from "./fixtures.ts";

const net = await startDevnet();
const { viem, ask, receipt, deploy } = clientsOf(net.url);

/** Runs a command in a copy of one of this folder's projects. */
const runIn = (t: TestContext, project: string, ...command: string[]) =>
  net.run("env", "-C", copyOfProject(t, project), ...command);

for (const [index, strategy] of ["basic", "create2"].entries()) {
  test(`Hardhat Ignition deploys a contract with its ${strategy} strategy`, async (t) => {
    const settings = [
      `PRIVATE_KEY=${devKey(19 - index)}`,
      `INITCODE=${TOKEN_INITCODE}`,
      "CI=true",
      "HARDHAT_DISABLE_TELEMETRY=true",
      // Otherwise it asks at the terminal.
      "HARDHAT_IGNITION_CONFIRM_DEPLOYMENT=false",
    ];
    const command = ["hardhat", "ignition", "deploy", "ignition/modules/token.ts"];
    const flags = ["--network", "kestrel", "--strategy", strategy];
    const output = await runIn(t, "hardhat", ...settings, ...command, ...flags);
    const address = /Token#DevToken - (0x\w{40})/.exec(output)?.[1];
    assert.equal(await ask("eth_getCode", address, "latest"), TOKEN_CODE, output);
  });
}

test("a forge script deploys a contract with a salt, and calls it", async (t) => {
  const command = [resolve(FORGE), "script", "script/Salted.s.sol:Salted", "--use=./solc.js"];
  const flags = ["--broadcast", `--rpc-url=${net.url}`, `--private-key=${devKey(17)}`];
  const output = await runIn(t, "foundry", ...command, ...flags);
  const address = /contract Counter (0x\w{40})/.exec(output)?.[1];
  assert.equal(Number(await ask("eth_getStorageAt", address, "0x0", "latest")), 7, output);
});

test("viem's multicall works with the examples' chain", async () => {
  const token = { address: net.cluster.token, abi: erc20Abi } as const;
  const results = await connect(net.url).multicall({
    contracts: [
      { ...token, functionName: "symbol" },
      { ...token, functionName: "transfer", args: [PAYEE, 1n] },
    ],
  });
  assert.deepEqual([results[0].result, results[1].status], ["DEV", "failure"]);
});

test("Safe's singleton factory deploys at the address that it does elsewhere", async () => {
  const [from, salt] = ["0x914d7Fec6aaC8cd542e72Bca78B30650d45643d7", zeroHash] as const;
  await receipt(await viem().sendTransaction({ to: from, data: concat([salt, TOKEN_INITCODE]) }));
  const address = getContractAddress({ opcode: "CREATE2", from, salt, bytecode: TOKEN_INITCODE });
  assert.equal(await ask("eth_getCode", address, "latest"), TOKEN_CODE);
});

/** Answers every call with a zero word, which approves a user operation. */
const WILLING_ACCOUNT: Hex = "0x60205ff3";

for (const [entryPointVersion, entryPointAddress] of [
  ["0.7", entryPoint07Address],
  ["0.8", entryPoint08Address],
] as const) {
  test(`ERC-4337's entry point ${entryPointVersion} runs a user operation`, async () => {
    const [bundler, sender] = [viem(), await deploy(WILLING_ACCOUNT)];
    const entryPoint = { address: entryPointAddress, abi: entryPoint07Abi };
    const deposit = { functionName: "depositTo", args: [sender], value: parseEther("1") } as const;
    await receipt(await bundler.writeContract({ ...entryPoint, ...deposit }));
    const userOperation = {
      sender,
      nonce: 0n,
      callData: "0x01",
      signature: "0x",
      callGasLimit: 50_000n,
      verificationGasLimit: 100_000n,
      preVerificationGas: 50_000n,
      maxFeePerGas: 10n ** 9n,
      maxPriorityFeePerGas: 10n ** 9n,
    } as const;
    const args = [[toPackedUserOperation(userOperation)], PAYEE] as const;
    const hash = await bundler.writeContract({ ...entryPoint, functionName: "handleOps", args });
    const { logs } = await receipt(hash);
    const [event] = parseEventLogs({ ...entryPoint, logs, eventName: "UserOperationEvent" });
    const where = { chainId: net.cluster.chainId, entryPointAddress, entryPointVersion };
    const expected = getUserOperationHash({ ...where, userOperation });
    assert.deepEqual([event.args.userOpHash, event.args.success], [expected, true]);
  });
}
