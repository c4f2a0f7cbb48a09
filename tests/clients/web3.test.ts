import { test } from "node:test";
import { devKey, startDevnet } from "../devnet.ts";
import { TOKEN_INITCODE } from "./fixtures.ts";

for (const provider of ["stock", "packaged"]) {
  test(`web3.py passes its own tests with the ${provider} provider`, async () => {
    const net = await startDevnet();
    const settings = [
      `PROVIDER=${provider}`,
      `PRIVATE_KEY=${devKey(0)}`,
      `TOKEN=${net.cluster.token}`,
      `INITCODE=${TOKEN_INITCODE}`,
      "PYTHONPATH=examples/python",
    ];
    await net.run("env", ...settings, "python", "tests/clients/test_web3.py");
  });
}
