// The chain's endpoint that answers a script's reads. A custom provider bypasses viem's and ethers' HTTP transports,
// so their timeouts, retries and passwords are here.
import { codes, ProviderError, unknownError } from "./provider-errors.ts";
import { Deadline, pause } from "./time.ts";

/** The first try's limit is viem's. It doubles, so that a read which is only slow still ends. */
const firstTimeoutMs = 10_000;
const [firstPauseMs, maxPauseMs] = [150, 30_000];
/** viem makes four tries after any fault, and ethers twelve after a rate limit. */
const [maxFaults, maxTries] = [4, 12];
/** A shorter part of a path or a query is a word such as "v2", and no key. */
const shortestKey = 8;

interface Reply {
  /** Zero if nothing whole was received. */
  status: number;
  what: string;
  retryAfterMs?: number;
  result?: unknown;
  error?: { code?: unknown; message?: unknown; data?: unknown };
}

/** An endpoint's word that a call reverts. No other error of an endpoint says anything about a call. */
export class Revert extends ProviderError {}

/** The methods that run a call. */
const runsACall = /^(eth_(call|estimateGas|createAccessList|simulateV1)|debug_traceCall)$/;
/** viem takes this code for a revert. */
const internalError = -32603;
/** An endpoint means other things by these: to one, -32003 is a used-up quota. */
const verdicts = [...Object.values(codes), internalError];

/** Other codes are kept, since viem and ethers go by them to retry a read or to renew a filter. */
function endpointError(method: string, error: { code: number; message: string; data?: unknown }): ProviderError {
  const { code, message } = error;
  // Nodes give a revert a code of its own only if it has data.
  if (runsACall.test(method) && (code === codes.reverted || /revert|VM execution error|invalid opcode/i.test(message)))
    return new Revert(error);
  return verdicts.includes(code) ? failed(method, message) : new ProviderError(error);
}

const failed = (method: string, what: string) =>
  new ProviderError({ code: codes.unknown, message: `the chain's endpoint failed ${method}: ${what}` });

export class Endpoint {
  readonly #url: URL;
  readonly #chainId: number;
  readonly #headers: Record<string, string> = { "content-type": "application/json" };
  readonly #secrets: string[];
  #verified?: Promise<void>;

  constructor(rpc: string, chainId: number) {
    // The parser's own error would quote the URL.
    if (!URL.canParse(rpc) || !/^https?:$/.test(new URL(rpc).protocol))
      throw new TypeError("`rpc` is not a URL that starts with http:// or https://");
    const url = new URL(rpc);
    const keys = [...url.pathname.split("/"), ...url.search.split(/[?&=]/)].filter((key) => key.length >= shortestKey);
    const secrets = [url.password || url.username, ...keys];
    if (url.username || url.password) {
      const credentials = btoa(unescaped(`${url.username}:${url.password}`));
      this.#headers.authorization = `Basic ${credentials}`;
      secrets.unshift(credentials);
      url.username = url.password = "";
    }
    this.#url = url;
    this.#chainId = chainId;
    this.#secrets = secrets.filter(Boolean).flatMap((secret) => [secret, unescaped(secret)]);
  }

  /** Throws unless the endpoint is of the right chain. It asks until it has once been told so. */
  verify(): Promise<void> {
    this.#verified ??= this.#ask("eth_chainId", [])
      .catch((cause) => {
        // The endpoint's own code, even in a cause, would pass for a verdict on the request that waits.
        throw unknownError(String(cause));
      })
      .then((id) => {
        const message = `\`rpc\` is an endpoint of chain ${Number(id)}, and \`chainId\` is ${this.#chainId}`;
        if (Number(id) !== Number(this.#chainId)) throw new ProviderError({ code: codes.wrongChain, message });
      })
      .catch((error) => {
        this.#verified = undefined;
        throw error;
      });
    return this.#verified;
  }

  async read<T>(method: string, params: unknown[]): Promise<T> {
    await this.verify();
    return (await this.#ask(method, params)) as T;
  }

  async #ask(method: string, params: unknown[]): Promise<unknown> {
    const body = JSON.stringify({ jsonrpc: "2.0", id: 1, method, params });
    for (let [tries, faults] = [1, 0]; ; tries++) {
      const { status, what, retryAfterMs, result, error } = await this.#try(body, firstTimeoutMs << faults);
      if (status < 300 && !error && result !== undefined) return result;
      const failure =
        typeof error?.code === "number"
          ? endpointError(
              method,
              this.#redacted({ code: error.code, message: String(error.message), data: error.data }),
            )
          : failed(method, what);
      const limited = [status, error?.code].includes(429);
      const isInternal = error?.code === internalError && !(failure instanceof Revert);
      const faulty = status === 0 || status === 408 || status >= 500 || isInternal;
      if (tries >= maxTries || !(limited || (faulty && ++faults < maxFaults))) throw failure;
      await pause(Math.min(retryAfterMs || firstPauseMs << (tries - 1), maxPauseMs));
    }
  }

  async #try(body: string, timeoutMs: number): Promise<Reply> {
    const { signal, end } = new Deadline(timeoutMs);
    try {
      const response = await fetch(this.#url, { method: "POST", headers: this.#headers, body, signal });
      const { status, headers } = response;
      const { result, error } = parsed(await response.text());
      return { status, what: `HTTP ${status}`, retryAfterMs: 1000 * Number(headers.get("retry-after")), result, error };
    } catch (error) {
      // Only its code is kept, since its text may quote the URL.
      const code = (error as { cause?: { code?: string } }).cause?.code;
      return { status: 0, what: signal.aborted ? "timed out" : (code ?? "no connection") };
    } finally {
      end();
    }
  }

  /** An endpoint may echo its URL. */
  #redacted<T>(error: T): T {
    const hide = (text: string) => this.#secrets.reduce((left, secret) => left.replaceAll(secret, "…"), text);
    return JSON.parse(JSON.stringify(error), (_, value) =>
      typeof value === "string" && !/^0x[\da-f]*$/i.test(value) ? hide(value) : value,
    );
  }
}

/** Gives a character for each byte, as `btoa` needs. */
const unescaped = (text: string) =>
  text.replace(/%([\da-f]{2})/gi, (_, byte) => String.fromCharCode(Number.parseInt(byte, 16)));

function parsed(text: string): Pick<Reply, "result" | "error"> {
  try {
    return JSON.parse(text) ?? {};
  } catch {
    return {};
  }
}
