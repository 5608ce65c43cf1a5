// The two services that an exchange runs for Kestrel: a source of signed prices, and a receiver of webhooks.
// Here they share one port on loopback, and add themselves to the configuration of `kestrel dev`.
import { randomBytes } from "node:crypto";
import { EventEmitter, once } from "node:events";
import { appendFile, writeFile } from "node:fs/promises";
import { createServer, type IncomingMessage } from "node:http";
import type { AddressInfo } from "node:net";
import { dirname, join } from "node:path";
import { text } from "node:stream/consumers";
import { setTimeout as sleep } from "node:timers/promises";
import type { OrderEvent } from "@kestrel-perps/client";
import { Webhook } from "standardwebhooks";
import { concat, encodeAbiParameters, type Hex, keccak256, numberToHex, parseAbiParameters, stringToHex } from "viem";
import { sign } from "viem/accounts";
import { configFile, kestrel, tag } from "./venue.ts";

/** The fields of a webhook's event that are spelt as in the client. */
type Ending = Pick<OrderEvent, "key" | "state" | "reason">;

/** What the simulator's pull-oracle contract wants at the end of a call. A real source would get it from an oracle. */
async function signedPrice(market: bigint, price: bigint): Promise<Hex> {
  const now = BigInt(Math.floor(Date.now() / 1000));
  const update = encodeAbiParameters(parseAbiParameters("uint256, uint256, uint256"), [market, price, now]);
  const {
    v = 0n,
    r,
    s,
  } = await sign({ hash: keccak256(update), privateKey: keccak256(stringToHex("price publisher")) });
  return concat([update, numberToHex(v, { size: 32 }), r, s]);
}

interface Options {
  price(): bigint;
  /** A call that reverts unless the bytes that follow its data are a fresh signed price. */
  update: { to: Hex; data: Hex };
  onEvent(event: Ending): Promise<void>;
}

/** Returns once Kestrel uses both. If `onEvent` throws, Kestrel sends that event again. */
export async function startServices({ price, update, onEvent }: Options) {
  const name = `example-${randomBytes(4).toString("hex")}`;
  const secret = `whsec_${randomBytes(32).toString("base64")}`;
  const handled = new EventEmitter();
  let heard = false;

  async function answer(request: IncomingMessage): Promise<string> {
    const url = new URL(request.url ?? "", "http://localhost");
    if (url.pathname === "/price") return signedPrice(BigInt(url.searchParams.get("id") ?? ""), price());
    const message = new Webhook(secret).verify(await text(request), request.headers as Record<string, string>);
    const { type, data } = message as { type: string; data: Ending };
    if (type.startsWith("order.")) await onEvent(data);
    heard = true;
    handled.emit("event");
    return "";
  }

  const server = createServer((request, response) =>
    answer(request).then(
      (body) => response.end(body),
      (error) => {
        console.error(error);
        response.writeHead(500).end();
      },
    ),
  );
  await once(server.listen(0, "127.0.0.1"), "listening");
  const origin = `http://127.0.0.1:${(server.address() as AddressInfo).port}`;

  await writeFile(join(dirname(configFile), "executor", `${name}.secret`), secret, { mode: 0o600 });
  await appendFile(
    configFile,
    `
[[source]]
name = "${name}"
url = "${origin}/price"

[[source.update]]
to = "${update.to}"
data = "${update.data}"

[[webhook]]
name = "${name}"
url = "${origin}/events"
secret = "file:executor/${name}.secret"
prefix = "${tag}"
`,
  );
  // A webhook gets only the events that follow its start. Cancelling an unused key makes one, and costs nothing.
  for (let ping = 0; !heard; ping++) await Promise.all([kestrel.cancel(`${tag}ping-${ping}`), sleep(500)]);

  return {
    source: name,
    /** Waits until the events that have been handled make something true. */
    async until(done: () => boolean): Promise<void> {
      while (!done()) await once(handled, "event");
    },
    /** A connection that Kestrel has opened and not yet used would keep the process alive. The last reply leaves first. */
    close() {
      server.close();
      setImmediate(() => server.closeAllConnections());
    },
  };
}
