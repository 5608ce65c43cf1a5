/** A timer that is set for longer, about 25 days, fires at once. Such a limit counts as none. */
const longestTimerMs = 2 ** 31 - 1;

/** A signal that aborts with its parent, after a time, or on `end`, which must be called to free the timer. */
export class Deadline {
  readonly #controller = new AbortController();
  readonly #parent?: AbortSignal;
  #timer?: ReturnType<typeof setTimeout>;
  readonly signal = this.#controller.signal;

  constructor(ms: number, parent?: AbortSignal) {
    this.#parent = parent;
    this.reset(ms);
    parent?.addEventListener("abort", this.end);
    if (parent?.aborted) this.end();
  }

  reset(ms: number): void {
    clearTimeout(this.#timer);
    if (ms > longestTimerMs || this.signal.aborted) return;
    this.#timer = setTimeout(() => this.#controller.abort(new DOMException("timed out", "TimeoutError")), ms);
  }

  readonly end = (): void => {
    clearTimeout(this.#timer);
    this.#parent?.removeEventListener("abort", this.end);
    this.#controller.abort(this.#parent?.reason);
  };
}

/** Waits for the first of `others`, but no longer than `ms` or until `signal` aborts. */
export async function pause<T>(ms: number, signal?: AbortSignal, others: Iterable<Promise<T>> = []) {
  const limit = new Deadline(ms, signal);
  const over = new Promise<undefined>((resolve) => {
    if (limit.signal.aborted) resolve(undefined);
    limit.signal.addEventListener("abort", () => resolve(undefined));
  });
  return await Promise.race([...others, over]).finally(limit.end);
}
