// The client against scripted executors.
import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer, type ServerResponse } from "node:http";
import type { AddressInfo } from "node:net";
import { text } from "node:stream/consumers";
import { type TestContext, test } from "node:test";
import { Executors } from "../src/executors.ts";
import {
  ConflictError,
  Kestrel,
  type KestrelConfig,
  type KestrelError,
  type NewOrder,
  NotSavedError,
  UnknownOutcomeError,
} from "../src/index.ts";

interface Seen {
  executor: number;
  url: string;
  body: string;
  at: number;
}
type Step = (response: ServerResponse, request: Seen) => void;

const order: NewOrder = { key: "{a}k", chainId: 9001, to: "0x01" };
const saved = { key: order.key, state: "queued", attempts: [] };

const reply =
  (status: number, body: object, headers = {}): Step =>
  (response) => {
    const type = status < 300 ? "application/json" : "application/problem+json";
    const peer = `127.0.0.1:${response.socket?.remotePort}`;
    response.writeHead(status, { "content-type": type, "kestrel-peer": peer, ...headers }).end(JSON.stringify(body));
  };
/** A refusal as a gateway might send it. */
const unmarked = (status: number, code: string, headers = {}) =>
  reply(status, { type: "about:blank", status, code, detail: code }, headers);
const refuse = (status: number, code: string, headers = {}) =>
  unmarked(status, code, { "kestrel-problem": code, ...headers });
const stream =
  (body: string, then: Step): Step =>
  (response, request) => {
    response.writeHead(200, { "content-type": "text/event-stream" }).write(body, () => then(response, request));
  };
const accept = reply(202, saved);
const hang: Step = () => {};
const cut: Step = (response) => response.destroy();
const proxyError: Step = (response) => response.writeHead(503).end("<h1>no backend</h1>");

/** Two executors that between them play `steps` in order, and then repeat the last. */
async function cluster(t: TestContext, steps: Step[], config: Partial<KestrelConfig> = {}) {
  const seen: Seen[] = [];
  const servers = [0, 1].map((executor) =>
    createServer(async (request, response) => {
      const body = await text(request);
      const entry = { executor, url: request.url ?? "", body, at: performance.now() };
      steps[Math.min(seen.push(entry), steps.length) - 1]?.(response, entry);
    }).listen(0, "127.0.0.1"),
  );
  await Promise.all(servers.map((server) => once(server, "listening")));
  const api = servers.map((server) => `http://127.0.0.1:${(server.address() as AddressInfo).port}/`);
  const close = () => {
    for (const server of servers) server.close().closeAllConnections();
  };
  t.after(close);
  // Hedging is off unless a test asks for it, so that a slow machine does not change the script.
  return { seen, close, kestrel: new Kestrel({ api, token: " t\n", hedgeAfterMs: 60_000, ...config }) };
}

for (const [name, first] of Object.entries({
  "a 503": refuse(503, "unavailable"),
  "a 429": refuse(429, "overloaded", { "retry-after": "3600" }),
  "a 504": refuse(504, "outcome_unknown"),
  "a cut connection": cut,
  "half a reply": (response) => response.end('{"key":'),
} satisfies Record<string, Step>)) {
  test(`the same bytes go to another executor after ${name}`, async (t) => {
    const { kestrel, seen } = await cluster(t, [first, accept]);
    assert.deepEqual(await kestrel.submit(order), saved);
    assert.equal(seen.length, 2);
    assert.notEqual(seen[0]?.executor, seen[1]?.executor);
    assert.equal(seen[0]?.body, seen[1]?.body);
  });
}

test("a slow try is hedged, and may still win", async (t) => {
  let slow: ServerResponse;
  const steps: Step[] = [(response) => (slow = response), (_, request) => accept(slow, request), hang];
  const { kestrel, seen } = await cluster(t, steps, { hedgeAfterMs: undefined });
  assert.deepEqual(await kestrel.submit(order), saved);
  assert.equal(new Set(seen.map((request) => request.executor)).size, 2);
  assert.equal(new Set(seen.map((request) => request.body)).size, 1);
});

test("a small write is hedged sooner once such writes are known to be quick", () => {
  const write = { method: "POST", path: "/v1/orders", body: "{}" } as const;
  const large = { ...write, body: "x".repeat(20_000) };
  for (const [fixed, took, want] of [
    [undefined, 2, 50],
    [undefined, 20, 120],
    [undefined, 900, 250],
    [250, 2, 250],
  ] as const) {
    const executors = new Executors(["http://127.0.0.1:1"], "t", fixed);
    assert.equal(executors.hedgeDelayMs(write, 1), 250);
    executors.took(write, took);
    assert.equal(executors.hedgeDelayMs(write, 1), want);
    assert.deepEqual([executors.hedgeDelayMs(write, 2), executors.hedgeDelayMs(large, 1)], [500, 250]);
  }
});

test("a cluster that refuses is left alone for Retry-After", async (t) => {
  const busy = refuse(429, "overloaded", { "retry-after": "1" });
  const { kestrel, seen } = await cluster(t, [busy, busy, accept]);
  await kestrel.submit(order);
  assert((seen[2]?.at ?? 0) - (seen[1]?.at ?? 0) >= 1000);
});

const policy = refuse(422, "policy");
const throughGateway = { "kestrel-peer": "127.0.0.1:1" };
for (const [name, steps, expected] of [
  ["a refusal", [policy], NotSavedError],
  ["a refusal that closes the connection", [refuse(401, "unauthorized", { connection: "close" })], NotSavedError],
  ["Kestrel's 503, then a refusal", [refuse(503, "unavailable"), policy], NotSavedError],
  [
    "its 503 through a gateway, then a refusal",
    [refuse(503, "unavailable", throughGateway), policy],
    UnknownOutcomeError,
  ],
  ["its 401 through a gateway", [refuse(401, "unauthorized", throughGateway)], UnknownOutcomeError],
  ["a redirect", [reply(302, {}, { location: "/v1/orders" })], UnknownOutcomeError],
  ["a gateway's 503 with a code, then a refusal", [unmarked(503, "ServiceUnavailable"), policy], UnknownOutcomeError],
  ["a 503 in Kestrel's very form, then a refusal", [unmarked(503, "unavailable"), policy], UnknownOutcomeError],
  ["a gateway's 429, then a refusal", [reply(429, {}), policy], UnknownOutcomeError],
  ["a gateway's 403", [unmarked(403, "blocked")], UnknownOutcomeError],
  ["a gateway's 409", [reply(409, { code: "conflict" })], UnknownOutcomeError],
  ["a verdict in Kestrel's very form", [unmarked(422, "policy")], UnknownOutcomeError],
  ["a later Kestrel's new code", [refuse(422, "new")], NotSavedError],
  ["a proxy's 503, then a refusal", [proxyError, policy], UnknownOutcomeError],
  ["a 504, then a refusal", [refuse(504, "outcome_unknown"), policy], UnknownOutcomeError],
  ["a cut connection, then a refusal", [cut, refuse(401, "unauthorized")], UnknownOutcomeError],
  ["a success about something else", [reply(200, { ok: true })], UnknownOutcomeError],
  ["a 504, then a 409", [refuse(504, "outcome_unknown"), refuse(409, "conflict")], ConflictError],
] as const) {
  test(`${name} is ${expected.name}`, async (t) => {
    const { kestrel } = await cluster(t, [...steps]);
    await assert.rejects(kestrel.submit(order), expected);
  });
}

test("a refusal while another try is open is unknown", async (t) => {
  const { kestrel } = await cluster(t, [hang, policy], { hedgeAfterMs: 10 });
  await assert.rejects(kestrel.submit(order), UnknownOutcomeError);
});

test("giving up on a silent executor is unknown", async (t) => {
  const { kestrel } = await cluster(t, [hang], { timeoutMs: 50 });
  await assert.rejects(kestrel.submit(order), UnknownOutcomeError);
});

test("a gateway's own retry hides no saved order", async (t) => {
  const failed = (status: number, code: string) =>
    reply(200, { results: [{ status, error: { status, code } }] }, throughGateway);
  for (const steps of [[failed(429, "overloaded"), failed(422, "policy")], [failed(403, "forbidden")]]) {
    const { kestrel } = await cluster(t, steps);
    const error = (await kestrel.submitBatch([order]))[0]?.error;
    assert.deepEqual([error?.name, error?.refused], ["UnknownOutcomeError", true]);
  }
});

test("a refused connection saved nothing", async (t) => {
  const { kestrel, close } = await cluster(t, []);
  close();
  // Abort in the first pause, when no try is open.
  const giveUp = new AbortController();
  t.mock.method(Math, "random", () => {
    giveUp.abort();
    return 0;
  });
  await assert.rejects(kestrel.submit(order, giveUp), NotSavedError);
});

test("nothing is sent that JSON or a URL would distort", async (t) => {
  const { kestrel, seen } = await cluster(t, [accept]);
  await assert.rejects(kestrel.submit({ ...order, expiresAt: new Date("soon") }), NotSavedError);
  await assert.rejects(kestrel.submit({ ...order, revision: Number.NaN }), NotSavedError);
  await assert.rejects(kestrel.cancel("."), NotSavedError);
  await assert.rejects(kestrel.submit(order, { signal: AbortSignal.abort() }), NotSavedError);
  assert.deepEqual(seen, []);
});

test("a bad configuration is named, without its secrets", () => {
  assert.throws(() => new Kestrel({ api: [], token: "t" }), /no executor URL/);
  assert.throws(() => new Kestrel({ api: ["executor-1:8400"], token: "t" }), /URL 1 is not of the form/);
  assert.throws(() => new Kestrel({ api: ["http://a"], token: "se\ncret" }), /^TypeError: the token is [\w ]+$/);
});

test("a batch sends again only what has no final answer", async (t) => {
  const failed = (status: number, code: string) => ({ status, error: { status, code } });
  const { kestrel, seen } = await cluster(t, [
    reply(200, {
      results: [
        { order: { key: "a" } },
        failed(504, "outcome_unknown"),
        failed(429, "overloaded"),
        failed(422, "policy"),
      ],
    }),
    reply(200, { results: [failed(422, "expired"), { order: { key: "c" } }] }),
  ]);
  const results = await kestrel.submitBatch(["a", "b", "c", "d"].map((key) => ({ ...order, key })));
  assert.deepEqual(
    results.map((result) => result.order?.key ?? result.error?.name),
    ["a", "UnknownOutcomeError", "c", "NotSavedError"],
  );
  assert.deepEqual(seen[1]?.body.match(/"key":"."/g), ['"key":"b"', '"key":"c"']);
});

test("a batch whose reply does not match is unknown", async (t) => {
  const { kestrel } = await cluster(t, [reply(200, { results: [] })]);
  const [result] = await kestrel.submitBatch([order]);
  assert(result?.error instanceof UnknownOutcomeError);
});

test("wait polls until the state is passed", async (t) => {
  const { kestrel, seen } = await cluster(t, [accept, cut, reply(200, { ...saved, state: "included" })]);
  assert.equal((await kestrel.wait(order.key, { state: "sent" })).state, "included");
  assert.equal(seen[2]?.url, "/v1/orders/%7Ba%7Dk?wait=sent&timeout=2000ms");
});

test("events resume after the last whole message, from a cut or a silent stream", async (t) => {
  const { kestrel, seen } = await cluster(t, [
    stream("id: c0\n\n", (response) => response.end()),
    stream(': alive\n\nid: c1\ndata: {"key":"a"}\n\nid: c2\ndata: {"key":"b"}\n', hang),
    stream('id: c2\ndata: {"key":"b"}\n\n', (response) => response.end()),
    refuse(410, "cursor_gone"),
  ]);
  const keys: string[] = [];
  await assert.rejects(async () => {
    for await (const event of kestrel.events()) keys.push(event.key);
  }, /cursor_gone/);
  assert.deepEqual(keys, ["a", "b"]);
  assert.deepEqual(
    seen.map((request) => request.url.split("=")[1]),
    ["", "c0", "c1", "c2"],
  );
});

test("a gateway's 404 ends only a stream that never opened", async (t) => {
  const says = (text: string) => stream(text, (response) => response.end());
  const events = (key: string) => says(`id: ${key}\ndata: {"key":"${key}"}\n\n`);
  const [noRoute, gone] = [unmarked(404, "not_found"), refuse(410, "cursor_gone")];
  for (const [want, steps] of Object.entries({
    "a b 410": [events("a"), noRoute, events("b"), gone],
    "b 410": [says("id: 0\n\n"), noRoute, events("b"), gone],
    "404": [noRoute],
    "a 401": [events("a"), unmarked(401, "unauthorized")],
    "a 410": [events("a"), unmarked(410, "cursor_gone")],
  })) {
    const { kestrel } = await cluster(t, steps);
    let got = "";
    try {
      for await (const event of kestrel.events()) got += `${event.key} `;
    } catch (error) {
      got += (error as KestrelError).problem?.status;
    }
    assert.equal(got, want);
  }
});

test("a revision above 2^53 is read and sent exactly", async (t) => {
  const revision = 1_799_521_860_000_000_001n;
  const detail = `{"revision":${revision}}`;
  const shown = `{"key":"${order.key}","revision":${revision},"newest_revision":${revision + 1n},"story":{"fired_revision":${revision}},"detail":${JSON.stringify(detail)},"tries":[{"revision":9007199254740991}]}`;
  const { kestrel, seen } = await cluster(t, [(response) => response.end(shown), stream(`data: ${shown}\n\n`, hang)]);
  const want = {
    key: order.key,
    revision,
    newestRevision: revision + 1n,
    story: { firedRevision: revision },
    detail,
    tries: [{ revision: 2 ** 53 - 1 }],
  };
  assert.deepEqual(await kestrel.submit({ ...order, revision }), want);
  assert.match(seen[0]?.body ?? "", new RegExp(`"revision":"${revision}"`));
  for await (const event of kestrel.events()) {
    assert.deepEqual(event, want);
    break;
  }
});

const many = Array.from({ length: 1200 }, (_, i) => ({ ...order, key: `k${i}` }));
const keysOf = ({ body }: Seen): string[] => JSON.parse(body).orders.map(({ key }: NewOrder) => key);
const answerEach =
  (answer: (key: string) => object): Step =>
  (response, request) =>
    reply(200, { results: keysOf(request).map(answer) })(response, request);
const recovering = { error: { status: 504, code: "recovering" } };

test("a batch during a recovery is heard whole, and none of it is called unsaved", async (t) => {
  const { kestrel, seen } = await cluster(t, [answerEach(() => recovering)], { timeoutMs: 5000 });
  const results = await kestrel.submitBatch(many);
  assert.equal(results.filter(({ error }) => error instanceof UnknownOutcomeError).length, many.length);
  assert.equal(seen.flatMap(keysOf).length, many.length);
});

test("an order that keeps being refused holds up no later part of its batch", async (t) => {
  let lastHeard = false;
  const step = answerEach((key) => {
    lastHeard ||= key === many.at(-1)?.key;
    return key === "k0" && !lastHeard ? { error: { status: 429, code: "overloaded" } } : { order: { key } };
  });
  const { kestrel } = await cluster(t, [step], { timeoutMs: 5000 });
  for (const { error } of await kestrel.submitBatch(many)) assert.ifError(error);
});

test("a replay cancels first, ends at a second recovery, and submits only what is wanted at its end", async (t) => {
  const generations = [1, 1, 1, 2, 2];
  let generation: number | undefined;
  const step: Step = (response, request) => {
    if (request.url === "/v1/recovery") {
      generation = generations.shift();
      return reply(200, { shards: generation ? [{ shard: 0, generation }] : [] })(response, request);
    }
    if (request.url.endsWith("/cancel")) return reply(200, { key: request.url.split("/")[3] })(response, request);
    answerEach((key) => (generation ? recovering : { order: { key, state: "queued" } }))(response, request);
  };
  const { kestrel, seen } = await cluster(t, [step]);
  const orders = ["stop", "wanted"].map((key) => ({ ...order, key }));
  let heard = 0;
  const history = { orders, cancelled: ["stop"], failed: ["stop"], onHeard: () => heard++ };
  await assert.rejects(kestrel.replay(history), /gone back in time again/);
  assert.equal(heard, 1);
  const results = await kestrel.replay(history);
  assert.deepEqual(
    results.map((result) => result.order),
    [{ key: "stop" }, { key: "wanted", state: "queued" }],
  );
  const writes = seen.filter(({ url }) => url !== "/v1/recovery").map((s) => (s.body ? keysOf(s).join() : "cancel"));
  assert.equal(writes.join(" "), "cancel wanted stop cancel wanted stop cancel wanted");
  assert.equal(heard, 2);
});

test("a replay submits nothing unless its cancellations were taken", async (t) => {
  const { kestrel, seen } = await cluster(t, [reply(200, { shards: [] }), refuse(403, "forbidden")]);
  await assert.rejects(kestrel.replay({ orders: [order], cancelled: ["other"], failed: [] }), /forbidden/);
  await assert.rejects(kestrel.replay({ orders: [order], failed: [] } as never), TypeError);
  assert.equal(seen.length, 2);
});

const counts = (cancelled: number) => reply(200, { cancelled, may_execute: 0, confirmed: 0 });

test("every try of a cancellation by prefix carries a position, until one covers every shard", async (t) => {
  const at = (position: string, partial: boolean) => reply(200, { position, partial });
  const { kestrel, seen } = await cluster(t, [at("p1", true), cut, counts(1), at("p2", false), counts(2)]);
  assert.equal((await kestrel.cancelPrefix("{a}")).cancelled, 3);
  assert.deepEqual(
    seen.flatMap(({ body }) => (body ? JSON.parse(body).position : [])),
    ["p1", "p1", "p2"],
  );
});

test("a cancellation by prefix goes on from each step's next, and adds the steps up", async (t) => {
  const step = (next?: string) => reply(200, { cancelled: 1, may_execute: 2, confirmed: 0, next });
  const { kestrel, seen } = await cluster(t, [reply(200, { position: "p1" }), step("p2"), cut, step()]);
  assert.deepEqual(await kestrel.cancelPrefix("{a}"), { cancelled: 2, mayExecute: 4, confirmed: 0 });
  assert.deepEqual(
    seen.slice(1).map(({ body }) => JSON.parse(body)),
    ["p1", "p2", "p2"].map((position) => ({ prefix: "{a}", position, stepwise: true })),
  );
});

test("each step of a cancellation by prefix has the whole timeout", async (t) => {
  t.mock.timers.enable({ apis: ["setTimeout"] });
  let steps = 0;
  t.mock.method(globalThis, "fetch", async (_: string, { signal }: { signal: AbortSignal }) => {
    await new Promise(setImmediate);
    t.mock.timers.tick(100);
    signal.throwIfAborted();
    const next = ++steps < 20 ? "p" : undefined;
    return Response.json({ position: "p", cancelled: 1, may_execute: 0, confirmed: 0, next });
  });
  assert.equal((await new Kestrel({ api: ["http://a"], token: "t", timeoutMs: 500 }).cancelPrefix("a")).cancelled, 19);
});

test("no cancellation by prefix is sent without a position", async (t) => {
  const { kestrel, seen } = await cluster(t, [unmarked(404, "not_found"), counts(1)]);
  await assert.rejects(kestrel.cancelPrefix("{a}"), NotSavedError);
  assert.equal(seen.length, 1);
});

test("a reply that keeps arriving is neither hedged nor timed out", async (t) => {
  let now = 0;
  t.mock.method(performance, "now", () => now);
  t.mock.timers.enable({ apis: ["setTimeout"] });
  const pieces = [...Array(100).fill(" ".repeat(25_000)), JSON.stringify(saved)];
  const fetched = t.mock.method(globalThis, "fetch", async (_: string, { signal }: { signal: AbortSignal }) => {
    const pull = async (stream: ReadableStreamDefaultController) => {
      await new Promise(setImmediate);
      now += 100;
      t.mock.timers.tick(100);
      signal.throwIfAborted();
      stream.enqueue(Buffer.from(pieces.shift()));
      if (pieces.length === 0) stream.close();
    };
    return new Response(new ReadableStream({ pull }));
  });
  assert.deepEqual(await new Kestrel({ api: ["http://a", "http://b"], token: "t" }).get(order.key), saved);
  assert.equal(fetched.mock.callCount(), 1);
});

test("two tries of a large request get the time that a slow link needs", () => {
  const large = { method: "POST", path: "/v1/orders/batch", body: "x".repeat(512 << 10) } as const;
  const executors = new Executors(["http://127.0.0.1:1"], "t");
  assert.deepEqual([executors.hedgeDelayMs(large, 1), executors.hedgeDelayMs(large, 2)], [250, 8250]);
});

test("a replay tells neighbouring revisions above 2^53 apart", async (t) => {
  const none = reply(200, { shards: [] });
  const { kestrel, seen } = await cluster(t, [none, answerEach(() => ({ order: saved })), none]);
  const [older, newer] = [2n ** 60n, 2n ** 60n + 1n];
  await kestrel.replay({
    orders: [older, newer].map((revision) => ({ ...order, revision })),
    cancelled: [],
    failed: [],
  });
  assert.match(seen[1]?.body ?? "", new RegExp(`${newer}.*${older}`));
});

test("a replay gives each key's newest revision first, and its results in the history's order", async (t) => {
  const results = (...revisions: number[]) =>
    reply(200, { results: revisions.map((revision) => ({ order: { ...saved, revision } })) });
  const none = reply(200, { shards: [] });
  const { kestrel, seen } = await cluster(t, [none, results(2, 1, 0), none]);
  const orders = [0, 1, 2].map((revision) => ({ ...order, revision }));
  const got = await kestrel.replay({ orders, cancelled: [], failed: [] });
  assert.deepEqual(
    got.map(({ order }) => order?.revision),
    [0, 1, 2],
  );
  const sent = seen.flatMap(({ body }) => (body ? JSON.parse(body).orders : []));
  assert.deepEqual(
    sent.map(({ revision }) => revision),
    [2, 1, 0],
  );
});

const trigger = { to: "0x01", data: "0x02", op: "lte", signed: false, value: 2400n } as const;

/** Has each field as a getter of its class's parent. */
function viaGetters<T extends object>(fields: T): T {
  class Parent {}
  for (const [name, value] of Object.entries(fields))
    Object.defineProperty(Parent.prototype, name, { get: () => value });
  return new (class extends Parent {})() as T;
}

test("a field is sent however its object holds it", async (t) => {
  const { seen, kestrel } = await cluster(t, [accept]);
  const shapes: (<T extends object>(fields: T) => T)[] = [
    (fields) => fields,
    viaGetters,
    (fields) => Object.create(fields),
    (fields) => new Proxy({} as typeof fields, { get: (_, name) => Reflect.get(fields, name) }),
    (fields) => ({ ...fields, raise() {} }),
  ];
  const bodies = [];
  for (const shape of shapes) {
    await kestrel.submit(shape({ ...order, trigger: shape(trigger), preconditions: [shape(trigger)] }));
    await kestrel.setChain(9001, shape({ mode: "paused", feeCeiling: 1n, settingsVersion: "1" }));
    await assert.rejects(kestrel.get(order.key, shape({ signal: AbortSignal.abort() })));
    bodies.push(seen.splice(0).map(({ body }) => JSON.parse(body)));
  }
  assert.equal(bodies[0]?.[0].trigger.value, 2400);
  for (const body of bodies) assert.deepEqual(body, bodies[0]);
});

test("a misspelt getter reaches the server, which refuses unknown fields", async (t) => {
  const { seen, kestrel } = await cluster(t, [accept]);
  await kestrel.submit(viaGetters({ ...order, triger: trigger }));
  assert.match(seen[0]?.body ?? "", /"triger"/);
});

test("a field that JSON would drop is refused by name", async (t) => {
  const { seen, kestrel } = await cluster(t, [accept]);
  const method = Object.assign(Object.create({ trigger() {} }), order);
  for (const odd of [method, { ...order, trigger: () => trigger }, { ...order, trigger: Symbol() }])
    await assert.rejects(kestrel.submit(odd), { name: "NotSavedError", message: /trigger is a (function|symbol)/ });
  assert.deepEqual(seen, []);
});
