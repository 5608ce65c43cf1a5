// A step is one call with a name. Its tries have keys that any run can derive, and share an `oco` set, so it has at most one effect.
import { Revert } from "./endpoint.ts";
import { ConflictError, KestrelError } from "./errors.ts";
import { type Job, judged, sendError } from "./job.ts";
import { type Call, digest, handleOf, type Note, wasCancelled } from "./keys.ts";
import { codes, ProviderError, StepFailedError, unknownError } from "./provider-errors.ts";
import { pause } from "./time.ts";
import type { Told } from "./told.ts";
import type { Turn } from "./turns.ts";
import type { Condition, Hex, NewOrder, Order } from "./types.ts";

export interface StepOptions {
  /** How many tries the step may have, in all runs together. It is 1 if it is left out, and at most 16. */
  tries?: number;
  /** What must hold on chain when the call is signed. */
  preconditions?: readonly Condition[];
  /** Names a set of the job's steps, of which at most one takes effect. */
  oco?: string;
}

/** What a provider lends to a step. */
export interface StepSender {
  /** Runs the script's function. Its sends go to `send`, and `failed` hears of each of its requests that fails. */
  run(send: (call: Call) => Promise<Hex>, failed: (failure: ProviderError) => void): unknown;
  /** Whether the script's reads show a block yet. */
  shows(block: number): Promise<boolean>;
  chainId: number;
  turn: Turn;
  told?: Told;
  once: boolean;
  final: boolean;
}

/** A restore can leave gaps among a step's tries, so all their keys are read before it is shown to have failed. */
const maxTries = 16;
const pollMs = 250;
const maxWrappers = 10;
/** How long a run that has cancelled another's order may take to say so. */
const barredWithinMs = 5000;
/** How much of its name a step's key shows. */
const labelLength = 32;
/** This leaves room in a key for the rest of a step's. */
const longestJob = 140;

/** Spellings that look alike or name the same address are one name, since a second name would make the call again. */
function normal(name: string): string {
  if (typeof name !== "string" || !name.trim())
    throw new TypeError("a step's name and `oco` are strings, and not empty");
  const [slip] = name.match(/\[object |undefined|null|NaN/) ?? [];
  if (slip)
    throw new TypeError(`"${name}" has "${slip}" in it, as a mistyped value gives, so it would name other steps too`);
  const spaced = name.normalize("NFC").trim().replace(/\s+/g, " ");
  return spaced.replace(/(?<![a-z\d])0x[\da-f]+(?![a-z\d])/gi, (hex) => hex.toLowerCase());
}

export class Step {
  readonly #job: Job;
  readonly #name: string;
  readonly #set: string[];
  readonly #tries: number;
  readonly #preconditions?: readonly Condition[];
  readonly #sender: StepSender;
  /** What this run's function threw last. */
  #thrown?: { key: string; error: unknown };
  #secondSend?: ProviderError;
  readonly #failedKeys: string[] = [];

  constructor(job: Job, name: string, { tries = 1, preconditions, oco, ...rest }: StepOptions, sender: StepSender) {
    const [unknown] = Object.keys(rest);
    if (unknown)
      throw new TypeError(`a step has no option \`${unknown}\`: it has \`tries\`, \`preconditions\` and \`oco\``);
    if (!Number.isInteger(tries) || tries < 1 || tries > maxTries)
      throw new TypeError(`\`tries\` must be a whole number from 1 to ${maxTries}`);
    if (job.keys.job.length > longestJob)
      throw new TypeError(`a job that has steps needs a name of ${longestJob} characters at most`);
    this.#job = job;
    this.#name = normal(name);
    this.#set = oco === undefined ? ["step", this.#name] : ["oco", normal(oco)];
    this.#tries = tries;
    this.#preconditions = preconditions;
    this.#sender = sender;
  }

  /** Returns the order that succeeded. */
  async make(): Promise<Order> {
    const order = await this.#success();
    this.#sender.turn.taken(order.key);
    this.#sender.told?.success(order.key, order);
    if (this.#secondSend) throw this.#secondSend;
    return order;
  }

  async #success(): Promise<Order> {
    const { claim, saved } = this.#job;
    await claim.make();
    for (let number = 0; ; ) {
      const key = await this.#keyOf(number);
      const order = await this.#end((await saved.read(key)) ?? (await this.#try(key)));
      if (!order.failure) return order;
      this.#failedKeys.push(key);
      this.#sender.told?.failure(key);
      const all = await Promise.all(Array.from({ length: maxTries }, async (_, i) => saved.read(await this.#keyOf(i))));
      const next = all.findIndex((one, i) => one && (one.state === "confirmed" || i > number));
      const isLast = next < 0 && (await this.#isLastTry(order));
      if (isLast && wasCancelled(order)) saved.stopped.add(key);
      if (isLast || (next < 0 && number + 1 >= this.#tries)) {
        const cause = this.#thrown?.key === key ? this.#thrown.error : undefined;
        throw new StepFailedError(this.#name, isLast ? undefined : number + 2, order, cause);
      }
      number = next < 0 ? number + 1 : next;
    }
  }

  async #keyOf(number: number): Promise<string> {
    const { home, job } = this.#job.keys;
    const label = this.#name.replace(/[^\w.-]+/g, "_").slice(0, labelLength);
    return `${home}step-${label}-${await digest(job, "step", this.#name, number)}`;
  }

  /** Whether the step gets no try after this one, however many it has left: another of its set has won, or somebody has cancelled its call. */
  async #isLastTry(order: Order): Promise<boolean> {
    const { key, failure, unknownKey } = order;
    const { keys, saved } = this.#job;
    const has = (note: Note) => saved.read(keys.note(note, key));
    if (failure?.reason === "superseded" || saved.stopped.has(key) || (await has("stopped"))) return true;
    if (!wasCancelled(order) || unknownKey) return false;
    if (!(await has("barring"))) return true;
    // That run may have died before its cancellation, which is then somebody else's.
    for (const end = performance.now() + barredWithinMs; performance.now() < end; await pause(pollMs))
      if (await has("barred")) return false;
    return true;
  }

  /** Saves a try's failure. Another run's order may land just before that and be cancelled by it, so notes say whose doing that is. */
  async #bar(key: string): Promise<Order> {
    const { kestrel, keys, saved } = this.#job;
    const found = await saved.read(key);
    if (found) return found;
    await kestrel.cancel(keys.note("barring", key));
    return keys.bar(key, () => kestrel.cancel(keys.note("barred", key)));
  }

  /** Runs the function, and returns what the key then holds. If nothing has been saved, and no outage can explain that, it is a failure. */
  async #try(key: string): Promise<Order> {
    const { saved, running } = this.#job;
    if (saved.hadFailed(key)) return this.#bar(key);
    const now = {
      open: true,
      saving: undefined as Promise<ProviderError | undefined> | undefined,
      unsure: undefined as unknown,
    };
    const send = async (call: Call) => {
      if (!now.open) {
        const late = `the function of the step "${this.#name}" has returned: await its send`;
        throw now.saving || now.unsure ? unknownError(late) : refusal(late);
      }
      if (now.saving) throw this.#refuseSecondSend(key);
      now.unsure = undefined;
      now.saving = this.#save(key, call).catch((error) => {
        // A retry goes under the same key.
        [now.saving, now.unsure] = [undefined, error];
        throw error;
      });
      const refused = await now.saving;
      if (refused) throw refused;
      const failure = sendError(await this.#job.signed(key));
      if (failure) throw failure;
      this.#job.given.set(handleOf(key), key);
      return handleOf(key);
    };

    const failures: ProviderError[] = [];

    running.push(this.#name);
    try {
      await this.#sender.run(send, (failure) => failures.push(failure));
    } catch (error) {
      const behind = failures.findLast((failure) => reports(error, failure));
      const wasRefused = behind?.code === codes.rejected;
      this.#thrown = { key, error: wasRefused ? behind : error }; // viem puts its own words on a refusal.
      if (!wasRefused && !(behind instanceof Revert)) now.unsure ??= error ?? "its function threw";
    }
    running.splice(running.indexOf(this.#name), 1);
    now.open = false;
    await now.saving?.catch(() => {}); // The function was told.
    // An outage is no reason to fail the step.
    const order = now.unsure ? await saved.read(key) : await this.#bar(key);
    if (!order) throw unknownError(now.unsure);
    return order;
  }

  #refuseSecondSend(key: string): ProviderError {
    const message = `the step "${this.#name}" has sent its one call as ${key}, and its second was not sent: give that a step of its own`;
    this.#secondSend = new ProviderError({ code: codes.alreadySent, message });
    return this.#secondSend;
  }

  /** Returns Kestrel's refusal, once no earlier send and no other run can have a call under the key. */
  async #save(key: string, call: Call): Promise<ProviderError | undefined> {
    const { kestrel, keys, saved } = this.#job;
    const { turn, once } = this.#sender;
    const [oco, after] = await Promise.all([keys.set(...this.#set), turn.come(this.#failedKeys).catch(notAVerdict)]);
    const request = { ...call, key, oco, after, once, preconditions: this.#preconditions };
    try {
      await kestrel.submit(request);
      saved.add(request, "step");
    } catch (error) {
      if (!isRefusal(error) && !(error instanceof ConflictError)) throw error;
      const order = error instanceof ConflictError ? error.problem?.order : await this.#bar(key);
      if (order?.unknownKey && isRefusal(error)) return refusal(String(error));
      // Another send has come first, and its call is the step's.
      if (order) this.#adopt(order);
    }
    return undefined;
  }

  /** Waits until an order has failed, or has succeeded in a block that the script's next read will see. */
  async #end(found: Order): Promise<Order> {
    const { final, chainId } = this.#sender;
    if (found.chainId && Number(found.chainId) !== Number(chainId))
      throw refusal(`the job has a step "${this.#name}" on chain ${found.chainId}, so give this one another name`);
    this.#adopt(found);
    for (; ; await pause(pollMs)) {
      const order = judged(await this.#job.saved.wait(found.key, { state: final ? "confirmed" : "included" }));
      const succeeded = order.state === "confirmed" ? !(final && order.undone) : order.outcome === "succeeded";
      if (order.failure || (succeeded && (await this.#sender.shows(Number(order.blockNumber))))) return order;
    }
  }

  /** The run that made an open order may be dead, so this one replays it after a restore. */
  #adopt(order: Order): void {
    const { key, chainId, to, data, value, oco, after, once, preconditions, signer, signerNamed, endedAt } = order;
    if (!chainId || !to || endedAt) return;
    const request: NewOrder = { key, chainId, to, data, value, oco, after, once, preconditions };
    this.#job.saved.add(signerNamed ? { ...request, signer } : request, "step");
    this.#job.saved.saw(key, order);
  }
}

const refusal = (message: string) => new ProviderError({ code: codes.rejected, message });

/** Whether the same order would be refused again. A wrong token says nothing against the call. */
const isRefusal = (error: unknown) => error instanceof KestrelError && error.refused && error.problem?.status !== 401;

/** Whether what a function threw is a request's failure. viem wraps that in causes, and ethers keeps a copy. */
function reports(thrown: unknown, failure: ProviderError, depth = maxWrappers): boolean {
  if (typeof thrown !== "object" || !thrown || depth === 0) return false;
  const { code, message, cause, error, info } = thrown as Record<string, unknown>;
  if (code === failure.code && message === failure.message) return true;
  return [cause, error, info].some((inner) => reports(inner, failure, depth - 1));
}

function notAVerdict(cause: unknown): never {
  throw unknownError(cause);
}
