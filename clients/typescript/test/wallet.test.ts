// Runs each script through a wallet on a node and through the provider, and demands that it sees the same.
import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { encodeFunctionData, type Hex, hexToString, parseEther, stringToHex, toHex } from "viem";
import { generatePrivateKey, privateKeyToAddress } from "viem/accounts";
import { Kestrel, KestrelProvider, type NewOrder, UnknownOutcomeError } from "../src/index.ts";
import { rpcOf, sim, startDevnet, until } from "./devnet.ts";
import { abi, ethers, type Library, type Receipt, startEndpoint, viem } from "./players.ts";

const dev = await startDevnet("--guard");
const [chain] = dev.chains;
const admin = new Kestrel(dev);
const node = rpcOf(chain);
const senders = {
  wallet: undefined,
  signer: { signer: dev.addresses[0] },
  guard: { guard: chain.guard ?? assert.fail("no guard") },
};
const [market, price] = [7n, 100n];

const priceAt = (to: bigint) => ({
  to: chain.perps,
  data: encodeFunctionData({ abi, functionName: "setPrice", args: [market, to] }),
});
const nameOf = (keyHash?: string) => (keyHash ? hexToString(keyHash as Hex, { size: 32 }) : "no trade");
const head = () => node.getBlockNumber({ cacheTime: 0 });

async function blocksPass(count: bigint): Promise<void> {
  const end = (await head()) + count;
  await until(`block ${end}`, async () => (await head()) >= end);
}

/** Notes its orders' keys, and can lose the answer to a submission. */
class Link extends Kestrel {
  keys: string[] = [];
  losesAnswers = false;

  override async submit(order: NewOrder) {
    const saved = await super.submit(order);
    this.keys.push(order.key);
    if (this.losesAnswers) throw new UnknownOutcomeError({ cause: "the answer was lost" });
    return saved;
  }
}

async function newPlayer(t: TestContext, connect: typeof viem, way: keyof typeof senders) {
  const [key, link, sender] = [generatePrivateKey(), new Link(dev), senders[way]];
  const trader = privateKeyToAddress(key);
  await sim(chain, "sim_setBalance", trader, toHex(parseEther("1")));
  const endpoint = await startEndpoint(t, chain.rpc[0]);
  const { rpc } = endpoint;
  const provider = sender && new KestrelProvider(link, { chainId: chain.chain_id, rpc, job: trader, ...sender });
  const library = await connect(provider ?? { key, rpc }, chain.perps);
  const fromBlock = await head();
  const sends = new Map<string, Awaited<ReturnType<Library["send"]>>>();
  const sent = (name: string) => sends.get(name) ?? assert.fail(`${name} was not sent`);
  const orderOf = (name: string) => link.get(link.keys.find((one) => one.endsWith(sent(name).hash)) ?? "");
  const saw: string[] = [];
  const show = ({ succeeded, logs }: Receipt) => `${succeeded ? "success" : "failure"} [${logs.map(nameOf)}]`;

  return {
    name: `${connect.name}, ${way}`,
    endpoint,
    link,
    saw,
    viaKestrel: way !== "wallet",
    async buy(name: string, limit = 0n) {
      try {
        sends.set(name, await library.send([stringToHex(name, { size: 32 }), trader, market, 1n, limit]));
      } catch (error) {
        saw.push(`${name} throws ${library.revertOf(error) ?? "no revert"}`);
      }
    },
    async wait(name: string, confirmations = 1) {
      const receipt = await sent(name).wait(confirmations);
      saw.push(`${name}: ${show(receipt)}`);
      const again = show(await library.receipt(receipt.hash));
      if (again !== show(receipt)) saw.push(`but by its own hash: ${again}`);
      return receipt;
    },
    /** What the call cost, by its sender's books. */
    paid: async (name: string) =>
      provider ? (await orderOf(name)).feePaid : (await library.receipt(sent(name).hash)).fee,
    /** Waits until the node holds the call, and returns its real transaction. */
    atNode: (name: string) =>
      until(`${name} to reach the node`, async () => {
        const hash = provider ? (await orderOf(name)).txHash : (sent(name).hash as Hex);
        return hash && node.getTransaction({ hash }).catch(() => undefined);
      }),
    hasReceipt: (name: string) => until(`${name}'s receipt`, () => library.receipt(sent(name).hash).catch(() => false)),
    async trades() {
      const logs = await node.getContractEvents({
        address: chain.perps,
        abi,
        eventName: "Executed",
        args: { trader },
        fromBlock,
      });
      return logs.map(({ args }) => nameOf(args.keyHash));
    },
  };
}

type Player = Awaited<ReturnType<typeof newPlayer>>;
/** Has every player take a step at once. */
type Each = <T>(step: (player: Player) => T | Promise<T>) => Promise<T[]>;

function story(title: string, seen: string[], script: (each: Each) => Promise<unknown>, libraries = [viem, ethers]) {
  test(title, { timeout: 180_000 }, async (t) => {
    await sim(chain, "sim_heal");
    await sim(chain, "sim_mineOutside", priceAt(price));
    const ways = Object.keys(senders) as (keyof typeof senders)[];
    const players = await Promise.all(libraries.flatMap((connect) => ways.map((way) => newPlayer(t, connect, way))));
    await blocksPass(2n);
    const each: Each = (step) => Promise.all(players.map(step));
    await script(each);
    const views = await each(
      async ({ name, saw, trades }) => [name, [...saw, `on chain: ${(await trades()).sort()}`]] as const,
    );
    assert.deepEqual(Object.fromEntries(views), Object.fromEntries(players.map(({ name }) => [name, seen])));
  });
}

/**
 * Has every player send a call, and stops the chain's blocks before any is mined. Kestrel signs nothing more on a lane that is
 * stuck or a head that is old, so a pause gathers its orders first. A slow player would otherwise wait for ever.
 */
async function buyUnmined(each: Each, name: string, limit?: bigint) {
  await admin.setChain(chain.chain_id, { mode: "paused" });
  const sending = await each(async (p) => {
    if (!p.viaKestrel) return {};
    const [before, send] = [p.link.keys.length, p.buy(name, limit)];
    await until(`${name}'s order`, () => p.link.keys.length > before);
    return { send };
  });
  await sim(chain, "sim_setFaults", { halt: true, halt_inclusion: true });
  const keepHeadFresh = setInterval(() => sim(chain, "sim_mine", 1), 2000);
  try {
    await admin.setChain(chain.chain_id, { mode: "active" });
    await Promise.all([...sending.map(({ send }) => send), each(async (p) => p.viaKestrel || p.buy(name, limit))]);
    await each((p) => p.atNode(name));
  } finally {
    clearInterval(keepHeadFresh);
  }
}

/** Mines a call while the chain makes no blocks of its own, so that no delay can let it become final. */
async function mineByHand(each: Each, name: string) {
  await sim(chain, "sim_setFaults", { halt: true });
  await sim(chain, "sim_mine", 2);
  await each((p) => p.hasReceipt(name));
}

/** Makes miners shun these transactions' calls, and take no-ops. It returns their senders. */
async function shun(transactions: { from: Hex; nonce: number }[]): Promise<Hex[]> {
  const holders = [...new Set(transactions.map(({ from }) => from))];
  for (const sender of holders) {
    const nonces = transactions.filter(({ from }) => from === sender).map(({ nonce }) => nonce);
    const nonce = Math.min(...nonces);
    await sim(chain, "sim_hold", { sender, nonce, calls: Math.max(...nonces) - nonce + 1 });
  }
  return holders;
}

const three = ["a", "b", "c"];

story(
  "each receipt has its own logs and fee, however the endpoint numbers logs",
  ["a: success [a]", "b: success [b]", "c: success [c]", "on chain: a,b,c"],
  async (each) => {
    // The pause gathers the calls, so that under the guard they share a carrier.
    await admin.setChain(chain.chain_id, { mode: "paused" });
    const sending = each(async (p) => {
      p.endpoint.relay = (response, _, reply) => response.end(reply.replace(/"logIndex":"\w+"/g, '"logIndex":"0x0"'));
      // A wallet's script numbers its own sends, and so cannot overlap them.
      if (p.viaKestrel) await Promise.all(three.map((name) => p.buy(name)));
      else for (const name of three) await p.buy(name);
    });
    await each((p) => until("three orders", () => !p.viaKestrel || p.link.keys.length + p.saw.length === 3));
    await admin.setChain(chain.chain_id, { mode: "active" });
    await sending;
    await each(async (p) => {
      for (const name of three) {
        const [{ fee }, paid = 0n] = [await p.wait(name, 12), await p.paid(name)];
        if (fee < paid || fee > paid + paid / 10_000n) p.saw.push(`its fee is ${fee}, but it paid ${paid}`);
      }
    });
  },
);

story(
  "a call that would revert throws its reason, and the next runs",
  ["a throws price beyond limit", "b: success [b]", "on chain: b"],
  (each) =>
    each(async (p) => {
      await p.buy("a", price - 1n);
      await p.buy("b");
      await p.wait("b");
    }),
);

story(
  "a call that reverts on chain has failed, early and late, and the next runs",
  ["a: failure []", "a: failure []", "b: success [b]", "on chain: b"],
  async (each) => {
    await buyUnmined(each, "a", price);
    await sim(chain, "sim_mineOutside", priceAt(price + 1n));
    await sim(chain, "sim_heal");
    await each(async (p) => {
      await p.buy("b");
      await p.wait("a");
      await p.wait("a", 2);
      await p.wait("b");
    });
  },
);

story(
  "a reorg turns a success into a revert during a wait for confirmations",
  ["a: failure []", "on chain: "],
  async (each) => {
    await buyUnmined(each, "a", price);
    await mineByHand(each, "a");
    const waiting = each((p) => p.wait("a", 6));
    await each((p) => p.hasReceipt("a")); // The waits, which began first, have read the success too.
    await sim(chain, "sim_reorg", { depth: 2, first: [priceAt(price + 1n)] });
    await sim(chain, "sim_heal");
    await waiting;
  },
);

story(
  "calls run in the order of their sends, though miners shun the first",
  ["a: success [a]", "b: success [b]", "a then b", "on chain: a,b"],
  async (each) => {
    await buyUnmined(each, "a");
    const shunned = await shun(await each((p) => p.atNode("a")));
    await sim(chain, "sim_setFaults", {});
    const sending = each((p) => p.buy("b"));
    await blocksPass(4n);
    // Kestrel's keys get by with a no-op, which a wallet does not send.
    const ours = dev.addresses.map((address) => address.toLowerCase());
    for (const sender of shunned) if (!ours.includes(sender.toLowerCase())) await sim(chain, "sim_release", sender);
    await sending;
    await each((p) => p.wait("a"));
    await each((p) => p.wait("b"));
    await each(async (p) => p.saw.push((await p.trades()).join(" then ")));
  },
);

story(
  "calls keep their order when a reorg undoes both, and delays the first",
  ["a: success [a]", "b: success [b]", "a then b", "on chain: a,b"],
  async (each) => {
    for (const name of ["a", "b"]) {
      await buyUnmined(each, name);
      await mineByHand(each, name);
    }
    const firsts = await each((p) => p.atNode("a"));
    const depth = Number(await head()) + 1 - Math.min(...firsts.map(({ blockNumber }) => Number(blockNumber)));
    await shun(firsts);
    await sim(chain, "sim_reorg", { depth, orphans: "repool" });
    await sim(chain, "sim_mine", 2);
    await sim(chain, "sim_heal");
    await each((p) => p.wait("a", 12));
    await each((p) => p.wait("b", 12));
    await each(async (p) => p.saw.push((await p.trades()).join(" then ")));
  },
);

story("a send whose answer is lost is no revert", ["a throws no revert", "on chain: a"], (each) =>
  each(async (p) => {
    p.link.losesAnswers = true;
    p.endpoint.relay = (response, method, reply) =>
      method === "eth_sendRawTransaction" ? response.destroy() : response.end(reply);
    await p.buy("a");
    await until("the trade", async () => (await p.trades()).length);
  }),
);

story("the first read of each kind gets a 429", ["a: success [a]", "on chain: a"], (each) =>
  each(async (p) => {
    const limited = new Set<string>();
    p.endpoint.relay = (response, method, reply) => {
      if (limited.has(method) || method === "eth_sendRawTransaction") response.end(reply);
      else response.writeHead(429).end('{"jsonrpc":"2.0","id":1,"error":{"code":-32005,"message":"slow down"}}');
      limited.add(method);
    };
    await p.buy("a");
    await p.wait("a", 3);
  }),
);

// ethers' own transport would wait five minutes.
story(
  "one read gets no answer",
  ["a: success [a]", "on chain: a"],
  (each) =>
    each(async (p) => {
      let heads = 0;
      p.endpoint.relay = (response, method, reply) => {
        if (method !== "eth_blockNumber" || heads++ > 0) response.end(reply);
      };
      await p.buy("a");
      await p.wait("a", 2);
    }),
  [viem],
);
