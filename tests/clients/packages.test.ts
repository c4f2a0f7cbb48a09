// Each client package builds from its files, and works outside the repository with only its own library.

import assert from "node:assert/strict";
import { mkdirSync, readFileSync, symlinkSync, writeFileSync } from "node:fs";
import { dirname, join, resolve } from "node:path";
import { test } from "node:test";
import { startDevnet } from "../devnet.ts";

const net = await startDevnet();
const manifest = JSON.parse(readFileSync("clients/typescript/package.json", "utf8"));

const PROGRAMS = {
  viem: `import { createPublicClient } from "viem";
    import { kestrelTransport } from "kestrel-client/viem";
    const client = createPublicClient({ transport: kestrelTransport("${net.url}") });
    console.log(\`\${await client.getChainId()}\`);`,
  ethers: `import { KestrelProvider } from "kestrel-client/ethers";
    console.log(\`\${(await new KestrelProvider("${net.url}").getNetwork()).chainId}\`);`,
};

for (const [library, program] of Object.entries(PROGRAMS)) {
  test(`the npm package has its types, and runs beside ${library} alone`, async () => {
    const [source, project] = [join(net.dir, `source-${library}`), join(net.dir, library)];
    await net.run("cp", "-r", "clients/typescript", source);
    await net.run("rm", "-r", join(source, "dist"));
    symlinkSync(resolve("node_modules"), join(source, "node_modules"));
    await net.run("env", "-C", source, "npm", "pack", "--offline", "--silent");

    // Tests have no registry, so this does by hand what `npm install` would.
    const installed = join(project, "node_modules", manifest.name);
    mkdirSync(installed, { recursive: true });
    const packed = join(source, `${manifest.name}-${manifest.version}.tgz`);
    await net.run("tar", "-xf", packed, "--strip-components=1", "-C", installed);
    for (const name of [library, ...Object.keys(manifest.dependencies)]) {
      mkdirSync(dirname(join(project, "node_modules", name)), { recursive: true });
      symlinkSync(resolve("node_modules", name), join(project, "node_modules", name));
    }
    writeFileSync(join(project, "main.mts"), program);
    const checks = ["--strict", "--skipLibCheck", "--module", "nodenext"];
    await net.run("env", "-C", project, "tsc", ...checks, "main.mts");
    assert.equal(await net.run("node", join(project, "main.mjs")), `${net.cluster.chainId}`);
  });
}

test("the Python package installs with its types, and runs", async () => {
  const target = join(net.dir, "python");
  const offline = ["--no-index", "--no-deps", "--no-build-isolation", "--quiet"];
  await net.run("pip", "install", ...offline, "--target", target, "clients/python");
  const program = `import kestrel_client, web3
print(kestrel_client.__file__, web3.Web3(kestrel_client.KestrelProvider("${net.url}")).eth.chain_id)`;
  assert.equal(
    await net.run("env", `PYTHONPATH=${target}`, "python", "-c", program),
    `${target}/kestrel_client/__init__.py ${net.cluster.chainId}`,
  );
  assert.equal(readFileSync(join(target, "kestrel_client/py.typed"), "utf8"), "");
});
