// Runs a real `kestrel dev` for the tests of the client, the examples and the operators' page.
import assert from "node:assert/strict";
import { type ChildProcess, execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync } from "node:fs";
import { mkdtemp, readFile, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";
import { type Address, createPublicClient, encodeFunctionData, http, keccak256, parseAbi, stringToHex } from "viem";
import { get, type Status } from "../../../internal/executor/console/src/api.ts";
import type { NewOrder } from "../src/index.ts";

export const root = fileURLToPath(new URL("../../..", import.meta.url));
export const run = promisify(execFile);

const patienceMs = 90_000;

interface Node {
  name: string;
  role: string;
  pid: number;
  ops?: string;
  argv: [string, ...string[]];
}

export interface Chain {
  chain_id: number;
  rpc: [string, ...string[]];
  perps: Address;
  guard?: Address;
}

interface ClusterFile {
  api: [string, ...string[]];
  token: string;
  config: string;
  addresses: [Address, Address, Address, ...Address[]];
  chains: [Chain, ...Chain[]];
  nodes: Node[];
}

/** Polls until `check` returns something truthy, and returns that. */
export async function until<T>(what: string, check: () => T | Promise<T>): Promise<NonNullable<T>> {
  for (const deadline = Date.now() + patienceMs; Date.now() < deadline; await sleep(50)) {
    const result = await check();
    if (result) return result;
  }
  assert.fail(`timed out waiting for ${what}`);
}

/** A test that is expected to fail in one way, until its bug is fixed. */
export function openBug(bug: number, title: string, failure: RegExp, body: () => Promise<void>): void {
  test(`open bug ${bug}: ${title}`, async (t) => {
    if (process.env.KNOWN_BUGS === "fail") return body();
    await assert.rejects(body, failure, "If it is fixed, make this a plain test, and update docs/known-issues.md.");
    t.skip("it failed as expected");
  });
}

/** A stock viem client. */
export const rpcOf = (chain: Chain) => createPublicClient({ transport: http(chain.rpc[0]), pollingInterval: 100 });

/** Calls one of the simulator's own methods. */
export const sim = (chain: Chain, method: `sim_${string}`, ...params: unknown[]) =>
  rpcOf(chain).request<{ Parameters: unknown[]; ReturnType: unknown }>({ method, params });

const abi = parseAbi(["function execute(bytes32 keyHash, address trader, uint256 market, int128 size, uint256 limit)"]);

/** An order that buys one unit on the simulator's contract. */
export function buy(key: string, { chain_id, perps }: Chain): NewOrder {
  const args = [keccak256(stringToHex(key)), perps, 0n, 1n, 0n] as const;
  return { key, chainId: chain_id, to: perps, data: encodeFunctionData({ abi, args }) };
}

async function stop(child: ChildProcess, signal: NodeJS.Signals): Promise<void> {
  if (child.kill(signal)) await once(child, "exit");
}

/** Builds the binary and starts a cluster, which lasts until the calling file's tests end. */
export async function startDevnet(...flags: string[]) {
  const scratch = await mkdtemp(join(tmpdir(), "kestrel-ts-"));
  const [binary, dir] = [join(scratch, "kestrel"), join(scratch, "cluster")];
  await run("go", ["build", "-o", binary, "./cmd/kestrel"], { cwd: root });

  const dev = spawn(binary, ["dev", "--dir", dir, ...flags], { stdio: ["ignore", "ignore", "inherit"] });
  const restarted = new Map<string, ChildProcess>();
  after(async () => {
    await Promise.all([stop(dev, "SIGTERM"), ...[...restarted.values()].map((child) => stop(child, "SIGKILL"))]);
    await rm(scratch, { recursive: true });
  });

  const file = join(dir, "cluster.json");
  await until("cluster.json", () => dev.exitCode !== null || existsSync(file));
  const cluster: ClusterFile = JSON.parse(await readFile(file, "utf8"));
  const node = (name: string) => cluster.nodes.find((n) => n.name === name) ?? assert.fail(`no node ${name}`);

  return {
    ...cluster,
    binary,
    dir,
    /** Undefined while the first executor is down. */
    status: () => get<Status>(`${cluster.api[0]}/v1/status`, cluster.token).catch(() => undefined),
    async kill(name: string): Promise<void> {
      const child = restarted.get(name);
      if (child) await stop(child, "SIGKILL");
      else process.kill(node(name).pid, "SIGKILL");
    },
    restart(name: string): void {
      const [program, ...args] = node(name).argv;
      restarted.set(name, spawn(program, args, { stdio: "ignore" }));
    },
  };
}
