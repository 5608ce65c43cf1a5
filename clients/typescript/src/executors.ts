// Sends one request to a cluster: the same bytes to one executor after another, until one settles it.
import { isDirect } from "./direct.ts";
import { type Fault, isFinal } from "./errors.ts";
import { decode } from "./json.ts";
import { refusal } from "./refusal.ts";
import { Deadline, pause } from "./time.ts";

/** Well above the time after which an executor gives up on its store. It also bounds how many tries are open. */
const tryTimeoutMs = 5000;
/** How long an executor that was slow or failed is passed over. */
const avoidMs = 1000;
/** Tries between two pauses. Trying all of a large cluster at once would multiply the load that made them fail. */
const triesPerRound = 3;
const firstPauseMs = 20;
const maxPauseMs = 250;
const defaultHedgeAfterMs = 250;
/** A small write is first hedged after this many times what the last `usualSpan` or so took, and no sooner than `soonestHedgeMs`. */
const [smallBody, hedgeMargin, usualSpan, soonestHedgeMs] = [16 << 10, 6, 32, 50];
/** An early hedge adds to a debt that each request pays one of. So a cluster that is slow all over gets only a tenth more. */
const [hedgeCost, maxHedgeDebt] = [10, 2560];

/** Bytes a millisecond on the slowest link that is provided for. It is half of 1 Mbit/s, since a try may share the link with its hedge. */
const slowestLink = 65.536;
/** How long bytes that came faster than that hold a hedge back, at most. */
const maxLeadMs = 1000;

export interface Request {
  method: "GET" | "POST" | "PATCH";
  path: string;
  body?: string;
  /** How long a healthy executor may hold the request. */
  patienceMs?: number;
}

/** What came of a request or of one try. It succeeded if it has a reply. */
export interface Ending<T> extends Fault {
  reply?: T;
  /** The reply refuses part of a batch, and no gateway has repeated the try. */
  direct?: boolean;
  retryAfterMs?: number;
}

export interface Executor {
  url: string;
  avoidUntil: number;
}

export class Executors {
  readonly #all: Executor[];
  readonly #headers: Record<string, string>;
  readonly #hedgeAfterMs: number;
  readonly #adaptive: boolean;
  #usualMs: number | undefined;
  #hedgeDebt = 0;

  constructor(urls: readonly string[], token: string, hedgeAfterMs?: number) {
    if (urls.length === 0) throw new TypeError("no executor URL is given");
    if (!/^[\x21-\x7e]+$/.test(token.trim())) throw new TypeError("the token is empty or is not printable ASCII");
    this.#all = urls.map((url, i) => {
      if (!/^https?:\/\/[^@?#]+$/i.test(url.trim()) || !URL.canParse(url)) {
        throw new TypeError(`executor URL ${i + 1} is not of the form http://HOST:PORT or https://HOST:PORT`);
      }
      return { url: url.trim().replace(/\/+$/, ""), avoidUntil: 0 };
    });
    // Short-lived clients must not all start at the first executor.
    this.#all.push(...this.#all.splice(0, Math.floor(Math.random() * urls.length)));
    this.#headers = { authorization: `Bearer ${token.trim()}`, "content-type": "application/json" };
    this.#hedgeAfterMs = hedgeAfterMs ?? defaultHedgeAfterMs;
    this.#adaptive = hedgeAfterMs === undefined;
  }

  /** Takes turns among the executors that answer. If none does, it picks the one that failed longest ago. */
  pick(): Executor {
    const now = performance.now();
    const best = this.#all.reduce((a, b) => (Math.max(b.avoidUntil, now) < a.avoidUntil ? b : a));
    this.#all.push(...this.#all.splice(this.#all.indexOf(best), 1));
    return best;
  }

  avoid(executor: Executor): void {
    executor.avoidUntil = performance.now() + avoidMs;
  }

  /** How long to wait after a call's nth failure. A whole round of refusals speaks for the cluster. */
  backoffMs(failures: number, retryAfterMs = 0): number {
    const rounds = failures / Math.min(triesPerRound, this.#all.length);
    if (!Number.isInteger(rounds)) return 0;
    return retryAfterMs + Math.min(firstPauseMs * rounds, maxPauseMs) * (1 - Math.random() / 2);
  }

  /** How long the newest of a request's open tries gets. */
  hedgeDelayMs(request: Request, open: number): number {
    if (open === 1 && this.#usualMs !== undefined && isSmallWrite(request) && this.#hedgeDebt < maxHedgeDebt) {
      return Math.min(Math.max(hedgeMargin * this.#usualMs, soonestHedgeMs), this.#hedgeAfterMs);
    }
    // Two tries may be silent only because they share a slow link.
    return (request.patienceMs ?? 0) + this.#hedgeAfterMs * open + (open > 1 ? uploadMs(request) : 0);
  }

  /** Learns from a try that succeeded. */
  took(request: Request, ms: number): void {
    if (!this.#adaptive || !isSmallWrite(request)) return;
    const sample = Math.min(ms, this.#hedgeAfterMs);
    this.#usualMs ??= sample;
    this.#usualMs += (sample - this.#usualMs) / usualSpan;
  }

  /** Follows no redirect, which could turn a write into a read. */
  open({ url }: Executor, { method, path, body }: Request, signal: AbortSignal): Promise<Response> {
    return fetch(url + path, { method, body, signal, headers: this.#headers, redirect: "manual" });
  }

  /** Tries until an answer is final or `signal` aborts. A slow try stays open while the next is made. */
  async send<T>(request: Request, signal?: AbortSignal): Promise<Ending<T>> {
    const call = new Deadline(Infinity, signal);
    const open = new Map<number, Promise<[number, Ending<T>]>>();
    let last: Ending<T> = {};
    let [tries, failures, nextAt, unsure] = [0, 0, 0, false];
    let newest: Executor | undefined;
    // While a reply is arriving, a hedge would only take a share of its link.
    let flowsUntil = 0;
    const moved = (bytes: number) => {
      flowsUntil = Math.min(
        Math.max(flowsUntil, performance.now()) + bytes / slowestLink,
        performance.now() + maxLeadMs,
      );
    };
    this.#hedgeDebt = Math.max(this.#hedgeDebt - 1, 0);
    while (!call.signal.aborted) {
      if (open.size > 0) nextAt = Math.max(nextAt, flowsUntil);
      if (performance.now() >= nextAt) {
        if (newest) this.avoid(newest);
        if (open.size > 0) this.#hedgeDebt = Math.min(this.#hedgeDebt + hedgeCost, maxHedgeDebt + hedgeCost);
        newest = this.pick();
        const id = tries++;
        open.set(
          id,
          this.#try<T>(newest, request, call.signal, moved).then((ending) => [id, ending]),
        );
        nextAt = performance.now() + this.hedgeDelayMs(request, open.size);
      }
      const done = await pause(nextAt - performance.now(), call.signal, open.values());
      if (!done) continue;
      open.delete(done[0]);
      last = done[1];
      unsure ||= last.unsure === true;
      if (last.reply || isFinal(last.problem)) break;
      nextAt = performance.now() + this.backoffMs(++failures, last.retryAfterMs);
    }
    call.end();
    return { ...last, cause: last.cause ?? signal?.reason, unsure: unsure || open.size > 0 };
  }

  async #try<T>(
    executor: Executor,
    request: Request,
    signal: AbortSignal,
    moved: (bytes: number) => void,
  ): Promise<Ending<T>> {
    const limit = new Deadline((request.patienceMs ?? 0) + tryTimeoutMs + uploadMs(request), signal);
    try {
      const began = performance.now();
      const response = await this.open(executor, request, limit.signal);
      if (!response.ok) return await refusal(response);
      const direct = isDirect(response);
      this.took(request, performance.now() - began);
      const [reader, decoder] = [response.body?.getReader(), new TextDecoder()];
      let text = "";
      for (let chunk = await reader?.read(); chunk?.value; chunk = await reader?.read()) {
        text += decoder.decode(chunk.value, { stream: true });
        limit.reset(tryTimeoutMs);
        moved(chunk.value.length);
      }
      return { reply: decode<T>(text), direct };
    } catch (cause) {
      return { cause, unsure: !neverConnected(cause) };
    } finally {
      limit.end();
    }
  }
}

/** How long a body may still be on its way after it was written, since a socket's buffer hides that. */
const uploadMs = ({ body = "" }: Request) => Math.round(Math.max(body.length - smallBody, 0) / slowestLink);

const isSmallWrite = ({ method, patienceMs, body = "" }: Request) =>
  method === "POST" && !patienceMs && body.length <= smallBody;

/** Only Node says why a fetch failed. Elsewhere every failure counts as unknown, which is safe. */
function neverConnected(error: unknown): boolean {
  const code = (error as { cause?: { code?: string } } | undefined)?.cause?.code;
  return code === "ECONNREFUSED" || code === "ENOTFOUND";
}
