import ignition from "@nomicfoundation/hardhat-ignition";
import { defineConfig } from "hardhat/config";

const { ETH_RPC_URL = "", PRIVATE_KEY = "" } = process.env;

export default defineConfig({
  plugins: [ignition],
  ignition: { strategyConfig: { create2: { salt: `0x${"77".repeat(32)}` } } },
  networks: { kestrel: { type: "http", url: ETH_RPC_URL, accounts: [PRIVATE_KEY] } },
});
