import { buildModule } from "@nomicfoundation/hardhat-ignition/modules";

const artifact = {
  _format: "hh3-artifact-1" as const,
  contractName: "DevToken",
  sourceName: "DevToken.sol",
  abi: [],
  bytecode: process.env.INITCODE ?? "",
  linkReferences: {},
  deployedBytecode: "0x",
  deployedLinkReferences: {},
};

export default buildModule("Token", (m) => ({ token: m.contract("DevToken", artifact) }));
