// Records what the examples ask of a cluster, kills its nodes meanwhile, and audits the record.
import assert from "node:assert/strict";
import { existsSync } from "node:fs";
import { mkdir } from "node:fs/promises";
import { join } from "node:path";
import { after } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { root, run, type startDevnet, until } from "../../clients/typescript/test/devnet.ts";

type Devnet = Awaited<ReturnType<typeof startDevnet>>;

const downMs = 500;

export const recordOf = (dev: Devnet) => join(dev.dir, "record");

/** Starts the proxy, whose cluster.json is in `recordOf(dev)`. The function that it returns saves the record there. */
export async function startRecording(dev: Devnet): Promise<() => Promise<unknown>> {
  const record = recordOf(dev);
  const recorder = `${dev.binary}-recorder`;
  await run("go", ["build", "-o", recorder, "./examples/test/recorder"], { cwd: root });
  await mkdir(record);
  const running = run(recorder, [dev.dir, record]);
  after(() => void running.child.kill());
  await Promise.race([running, until("the recorder", () => existsSync(join(record, "cluster.json")))]);
  return () => {
    running.child.stdin?.end();
    return running;
  };
}

/** Runs `kestrel audit`, and returns its report and exit code. */
export async function audit(dev: Devnet) {
  const {
    stdout,
    stderr,
    code = 0,
  } = await run(dev.binary, ["audit", "--json", recordOf(dev)]).catch((failure) => failure);
  assert(stdout, stderr);
  return { code, ...JSON.parse(stdout) };
}

/** Kills the store leader, an executor and a signer in turn, until `signal` aborts. Returns the victims. */
export async function killNodes(dev: Devnet, signal: AbortSignal): Promise<string[]> {
  const victims: string[] = [];
  for (let round = 0; !signal.aborted; round++) {
    for (const role of ["store", "executor", "signer"]) {
      // A second store must not die before the first is back: that is an outage, not a failover.
      const status = await until("every node to be back", async () => {
        const now = await dev.status();
        const nodes = now && [...now.shards.flatMap((shard) => shard.stores), ...now.executors, ...now.signers];
        return now?.shards[0]?.leader && nodes?.every((node) => node.healthy) ? now : undefined;
      });
      const peers = dev.nodes.filter((node) => node.role === role);
      const name = role === "store" ? status.shards[0]?.leader : peers[round % peers.length]?.name;
      assert(name);
      victims.push(name);
      await dev.kill(name);
      await sleep(downMs);
      dev.restart(name);
    }
  }
  return victims;
}
