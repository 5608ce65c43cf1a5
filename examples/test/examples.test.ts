// Runs every example on every chain while nodes are killed and restarted, then checks the promises against the chains.
import assert from "node:assert/strict";
import { setMaxListeners } from "node:events";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Kestrel, type State } from "@kestrel-perps/client";
import { keccak256, parseAbiItem, stringToHex } from "viem";
import { root, rpcOf, run, startDevnet, until } from "../../clients/typescript/test/devnet.ts";

const examples = ["bracket", "trailing-stop", "twap"];
const executed = parseAbiItem(
  "event Executed(bytes32 indexed keyHash, address indexed trader, uint256 market, int256 size, uint256 price, int256 position)",
);
const downMs = 500;

const dev = await startDevnet();
const kestrel = new Kestrel(dev);

/** Kills the store leader, an executor and a signer in turn, until `signal` aborts. Returns the victims. */
async function killNodes(signal: AbortSignal): Promise<string[]> {
  const victims: string[] = [];
  for (let round = 0; !signal.aborted; round++) {
    for (const role of ["store", "executor", "signer"]) {
      // A second store must not die before the first is back: that is an outage, not a failover.
      const status = await until("every node to be back", async () => {
        const now = await dev.status();
        const nodes = now && [...now.shards.flatMap((shard) => shard.stores), ...now.executors, ...now.signers];
        return nodes?.every((node) => node.healthy) ? now : undefined;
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

test("the examples trade exactly once while nodes are killed", { timeout: 300_000 }, async (t) => {
  setMaxListeners(0, t.signal);
  const finished = new AbortController();
  const states = new Map<string, State>();
  const following = (async () => {
    for await (const event of kestrel.events({ cursor: "oldest", signal: t.signal })) {
      if (event.key === "last") return;
      states.set(event.key, event.state);
    }
  })();

  const runs = dev.chains.flatMap(({ chain_id }) =>
    examples.map((name, market) => {
      const flags = [`--dir=${dev.dir}`, `--chain=${chain_id}`, `--market=${market}`];
      return run(process.execPath, ["--import=tsx", `examples/${name}.ts`, ...flags], { cwd: root, signal: t.signal });
    }),
  );
  const [victims] = await Promise.all([killNodes(finished.signal), Promise.all(runs).finally(() => finished.abort())]);
  t.diagnostic(`killed ${victims.join(", ")}`);

  // With one shard, this key's event follows all the others.
  await kestrel.cancel("last");
  await following;
  const open = [...states].filter(([, state]) => state !== "confirmed" && state !== "failed");
  assert.deepEqual(open, [], "every order ends");
  assert.equal(states.size, dev.chains.length * (3 + 2 + 300), "the stream misses no order");

  const logs = await Promise.all(
    dev.chains.map((chain) => rpcOf(chain).getLogs({ address: chain.perps, event: executed, fromBlock: 0n })),
  );
  const effects = logs.flat().map((log) => log.args.keyHash);
  const confirmed = [...states]
    .filter(([, state]) => state === "confirmed")
    .map(([key]) => keccak256(stringToHex(key)));
  assert.deepEqual(effects.sort(), confirmed.sort(), "each confirmed order has one effect, and no other order has any");
  t.diagnostic(`${states.size} orders, ${effects.length} effects`);
});
