// Runs the pull-oracle example on every chain while nodes are killed, with every signing key in SoftHSM.
import assert from "node:assert/strict";
import { generateKeyPairSync } from "node:crypto";
import { existsSync } from "node:fs";
import { mkdir, mkdtemp, rm, writeFile } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { root, run, startDevnet } from "../../clients/typescript/test/devnet.ts";
import { audit, killNodes, recordOf, startRecording } from "./trial.ts";

const library = "/usr/lib/softhsm/libsofthsm2.so";
const pullOracle = "0x0000000000000000000000000000000000009900";
const pin = "4711-pin";

/** Makes a token in `dir` for this process and its children, and returns its keys' URIs. */
async function newToken(dir: string, ids: string[]): Promise<string[]> {
  process.env.SOFTHSM2_CONF = join(dir, "softhsm2.conf");
  await mkdir(join(dir, "tokens"));
  await writeFile(process.env.SOFTHSM2_CONF, `directories.tokendir = ${join(dir, "tokens")}\n`);
  await writeFile(join(dir, "pin"), pin, { mode: 0o600 });
  await run("softhsm2-util", ["--init-token", "--free", "--label=exchange", `--pin=${pin}`, "--so-pin=unused"]);
  for (const id of ids) {
    const file = join(dir, "key.pem");
    const { privateKey } = generateKeyPairSync("ec", { namedCurve: "secp256k1" });
    await writeFile(file, privateKey.export({ type: "pkcs8", format: "pem" }));
    await run("softhsm2-util", [
      "--import",
      file,
      "--token=exchange",
      `--label=lane-${id}`,
      `--id=${id}`,
      `--pin=${pin}`,
    ]);
    await rm(file);
  }
  return ids.map((id) => `pkcs11:token=exchange;object=lane-${id}?module-path=${library}&pin-source=${dir}/pin`);
}

test("a bracket on a pull oracle is booked from webhooks while nodes are killed", { timeout: 300_000 }, async (t) => {
  assert(existsSync(library), "install Debian's softhsm2");
  const hsm = await mkdtemp(join(tmpdir(), "kestrel-hsm-"));
  t.after(() => rm(hsm, { recursive: true }));
  const uris = await newToken(hsm, ["01", "02"]);
  const dev = await startDevnet(`--allow=${pullOracle}`, ...uris.map((uri) => `--key-uri=${uri}`));
  assert(dev.addresses.length === uris.length && !existsSync(join(dev.dir, "cluster/signer/keystore")));

  const saveRecord = await startRecording(dev);
  const runs = dev.chains.map(({ chain_id }) => {
    const flags = [`--dir=${recordOf(dev)}`, `--chain=${chain_id}`];
    return run(process.execPath, ["--import=tsx", "examples/pull-bracket.ts", ...flags], {
      cwd: root,
      signal: t.signal,
    });
  });
  const finished = new AbortController();
  const [victims] = await Promise.all([
    killNodes(dev, finished.signal),
    Promise.all(runs).finally(() => finished.abort()),
  ]);
  await saveRecord();

  const { code, examples, verdicts, reasons, checks, unknowable, unanswered } = await audit(dev);
  t.diagnostic(`killed ${victims.join(", ")}`);
  t.diagnostic(JSON.stringify({ verdicts, reasons, checks, unknowable, unanswered }));
  assert.equal(code, 0, JSON.stringify(examples, null, 2));
  // A record that missed the example's orders, or their checks, would be clean too.
  const brackets = dev.chains.length;
  assert.deepEqual([verdicts.confirmed, reasons.superseded], [2 * brackets, brackets]);
  assert(checks >= 2 * brackets);
});
